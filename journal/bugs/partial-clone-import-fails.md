# Some partial clones could not be imported

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** `git cat-file stopped early`, if the remote needed the global configuration.
- **Cause.** Only one explicit fetch had the caller's settings. Git's own fetches of what it found missing had none.
- **Fix.** In a partial clone every git command is given the caller's settings for reaching a remote, and no others.
- **Test.** [faults/bridge/partial-clone-import-fails.sh](../../faults/imports/partial-clone-import-fails.sh).
