# A check that ended on another commit undid the change

- **Found by.** A reader of other projects' public bug reports, a model that wrote none of the code.
- **How it showed.** A size gate checked out the base and exited 0. The run landed empty. From an older tag, it also deleted other runs' files.
- **Cause.** A check's writes land, and a checkout is such a write.
- **Fix.** The repository judges what git, `patch` and `tar` write in a check. If a file that would land is as another commit has it, or was built on such a state, the run ends `check_failed`, says why, and keeps its changes.
- **Test.** `TestACheckLandsItsOwnEditsAndNoOtherCommitsFiles`.

Looking at `HEAD` misses `git checkout origin/main -- FILE`, and refuses `git reset --soft`. Comparing with the base refuses a formatter that undoes a change of spacing. The first version refused `git stash pop`, so a file's own earlier states are remembered.
Dropping the check's writes would let the gate pass, but would lose a formatter's edits in silence. A file that another program copies from a second work tree counts as the check's own edit.

A second tester found that a file stayed judged after `cp` had put the run's own back, and that unpacking `HEAD`'s files elsewhere counted. The content must now have been at that path.
