# `git commit` dies over an untouched file with the same content (open)

**Who found it.** A tester of git's fixes, a model that wrote none of the code.

**How it showed.** In an open branch, another run changed a file while `git commit` waited for its editor. The agent had edited only a file that had had the same content. Git made the commit, and died of `SIGBUS`.

**Cause.** It is that of [the stash's needless read](stash-reads-untouched-files.md), which fails where a conflict may not end the attempt.

**What was tried.** `git commit` was given the objects that `git log` uses, whose reads are not recorded. The case then passed, which confirms the cause.
It was not kept, since it hid a read. With `commit.verbose` set, an editor was shown a file that had been staged by its id, and the run landed that after a rival had changed the file. Without the change, that run conflicts.

**Test.** `faults/run git/commit-dies-over-a-twin`, which is expected to fail.
