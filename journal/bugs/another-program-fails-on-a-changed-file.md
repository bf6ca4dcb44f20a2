# Another program fails on a file that has just changed (open)

**Who found it.** It was a known issue of 0.4.

**How it showed.** In an attempt that a conflict may not stop, `/usr/bin/git` dies once the branch has passed a commit that the repository lacks.

**Cause.** It has resolved `HEAD` before the worker hears of it, so the repository cannot move, and the old tree is refused. Since [a tree reads everything](tree-id-is-no-read.md), any changed file does that.

**What was considered.** None of these was built.

| option | why not |
| --- | --- |
| move the repository when `.git/HEAD` is looked up | A move waits for the mount, which is answering that lookup. It could also come in the middle of a library's work |
| show the old tree, and report it at the next refresh | `/usr/bin/git checkout .` would then undo the rival's change. A sixth attempt could lose |
| move whenever the branch does | The program's own first read can advance the branch |
| put the sandbox's git at `/usr/bin/git` | Libraries would still fail, and a git that finds its files by its own path would break |

**Test.** `TestKnownAnotherProgramFailsOnAFileThatHasJustChanged`, which is expected to fail.
