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

**What was tried.** The first option was then built: the kernel keeps no entry for `.git/HEAD`, and another git's lookup of it moves the repository.
`/usr/bin/git cat-file` then hung until it was stopped after 15 s. The hang was not traced, but it fits the wait above. It was not kept.
Waiting elsewhere would not make it sound: git reads `HEAD` more than once, and a move between two of those gives it an old index with a new parent.

**Test.** `TestKnownAnotherProgramFailsOnAFileThatHasJustChanged`, which is expected to fail.
