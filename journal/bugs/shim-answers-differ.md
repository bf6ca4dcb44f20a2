# git in a run gave other answers than the real one

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** `A...B` was taken for `A..B`, `-R` did not undo a reversal, `ls-files` and `grep` could leave out tracked files that are ignored, and `add --chmod` and `add` of an ignored file did nothing and exited 0.
- **Cause.** Ranges were not told apart, and the fallbacks listed untracked files of an empty repository.
- **Fix.** Ranges follow git. The fallbacks get an index of the workspace's files. The two kinds of `add` are refused.
- **Test.** [faults/git/shim-answers-differ.sh](../../faults/git/shim-answers-differ.sh), which asks the real git too, and fails without the fix.
