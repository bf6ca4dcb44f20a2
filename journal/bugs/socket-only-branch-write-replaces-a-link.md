# `branch write` replaced a link in a branch with no mount

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** With `--socket-only`, `branch read` printed a link's target, and `branch write` replaced the link.
- **Cause.** The path went straight to the typed calls, which follow no link.
- **Fix.** The program resolves the path first, and honours the file's permissions. Such a write still merges under no rule, which costs a conflict.
- **Test.** `TestBranchReadAndWrite`.
