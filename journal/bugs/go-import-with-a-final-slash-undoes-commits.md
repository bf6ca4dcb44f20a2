# `ImportDir` with a final slash undid commits

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** With the prefix `docs/` or `.`, the export's note was not found, and the import landed whole.
- **Cause.** Only the command line cleaned its paths.
- **Fix.** Both calls clean theirs, and a missing note now means a refusal.
- **Test.** `TestEverySpellingOfADirectoryFindsItsRecord`.
