# `git stash` reads untouched files (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After `git stash`, a run conflicted over a file that had the same content as the one it had edited. `git reset --hard` after an edit does the same. Nothing commits wrongly.

**Cause.** Git asks for a file by its id, so serving it is a read of every known path with that content.

**What was tried.** `git stash` was given the objects that `git log` uses, whose reads are not recorded. The run still conflicted, probably since stash's own children do not inherit them.
The same change [hid a read](commit-dies-over-a-twin.md) in `git commit`, so it was dropped. Recording fewer paths could also hide one, since the kernel then answers for that id unseen.

**Test.** `faults/run git/stash-reads-untouched-files`, which with its case `reset` is expected to fail.
