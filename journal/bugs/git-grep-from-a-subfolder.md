# `git grep` from a subfolder missed the rest

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `:/` searched only that folder.
- **Cause.** It ran with no repository.
- **Fix.** It runs in the throwaway one, with the workspace as its tree.
- **Test.** [faults/search/git-grep-from-a-subfolder.sh](../../faults/search/git-grep-from-a-subfolder.sh), which fails at 9887434.
