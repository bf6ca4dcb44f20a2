# `--no-history` sometimes removed nothing

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** With `--no-git` or `--prefix` it exited 0, and runs still saw the secret.
- **Cause.** Both ways returned before they looked at the flag.
- **Fix.** Every import with the flag removes the history. For a folder that is a commit of its own. A tenant's is refused if there is a history.
- **Test.** [faults/bridge/no-history-leaves-the-history.sh](../../faults/imports/no-history-leaves-the-history.sh).
