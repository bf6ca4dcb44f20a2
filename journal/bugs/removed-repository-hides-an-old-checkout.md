# Removing `.git` hid an old checkout

- **Found by.** A tester of git in a run, a model that wrote none of the code.
- **How it showed.** A run checked out an older commit and removed `.git`. It committed, and took back the commits in between.
- **Cause.** `HEAD` and its reflog were read only when the run ended.
- **Fix.** Before a program other than git removes or renames anything in `.git`, the repository notes where `HEAD` is. If it is gone at the end, the files are judged by that, so one that has been mended lands.
- **Test.** `TestAHeadThatLacksTheTrunksCommitsUndoesThemOnlyIfAsked`.

Judging the files at the removal was dropped before it ran: listing the changes waits for the mount, which is waiting for that answer.
