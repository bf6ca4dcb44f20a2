# A used id said that a new revision was imported

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** `import --id` with a later revision printed what the real import had.
- **Cause.** Only a folder's import set `Repeated`.
- **Fix.** A git import sets it too, `--json` has `repeated`, and no history is sent for a revision that did not land.
- **Test.** "a used id" in `TestImportsProveWhatTheyLand`.
