# An import failed once the workspace had very many revisions

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** `git merge-base` could not be started.
- **Cause.** Every revision was an argument.
- **Fix.** They are narrowed a few thousand at a time.
- **Test.** `TestAMergeBaseIsFoundAmongMoreCommitsThanACommandLineHolds`.
