# Git's edits refused ids and full paths

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `git add /workspace/a` failed.
- **Cause.** Arguments went unchanged to a throwaway repository.
- **Fix.** They are translated.
- **Test.** [faults/git/edits-refuse-ids-and-full-paths.sh](../../faults/git/edits-refuse-ids-and-full-paths.sh), which fails at 9887434.
