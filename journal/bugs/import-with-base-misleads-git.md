# Git showed a picked commit as the imported one

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** After `--base HEAD^`, `git revert HEAD` landed a commit that nobody had imported.
- **Cause.** An import counted as a fast-forward whenever its revision descended from the last.
- **Fix.** It does so only if that revision was also its base, and no check could change its files. An import from a base that the workspace never had brings no history, and is a plain commit.
- **Test.** [faults/bridge/import-with-base-misleads-git.sh](../../faults/imports/import-with-base-misleads-git.sh).
