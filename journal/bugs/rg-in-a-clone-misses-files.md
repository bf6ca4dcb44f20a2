# `rg` in a clone missed files

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The workspace's `.gitignore` hid them.
- **Cause.** Ignore files reached into other repositories.
- **Fix.** A search is told of each `.git` that the branch has, and of its excludes.
- **Test.** [faults/search/rg-in-a-clone-misses-files.sh](../../faults/search/rg-in-a-clone-misses-files.sh), which fails at 9887434.

Leaving it to the real program would not do: the flag that makes that obey `.gitignore` here also stops it from seeing repositories.
