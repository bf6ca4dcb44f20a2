# A comparison of two folders was no read

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A run committed what `git diff HEAD:api HEAD:copy` had said, after a rival had changed one of them.

**Cause.** Two sides of the present were taken to have the same changes of other runs.

**Fix.** Folders that a command compares with another, or copies to another, are read whole.

**Test.** `TestAComparisonOfTwoFoldersIsARead`.
