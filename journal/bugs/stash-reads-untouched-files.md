# `git stash` reads untouched files (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After `git stash`, a run conflicted over a file that had the same content as the one it had edited. Nothing commits wrongly.

**Cause.** Git asks for a file by its id, so serving it is a read of every known path with that content.

**Fix.** None was tried. Recording fewer paths could hide a read, since the kernel then answers for that id unseen.

**Test.** `faults/run git/stash-reads-untouched-files`, which is expected to fail.
