# `git commit` dies over an untouched file with the same content (open)

**Who found it.** A tester of git's fixes, a model that wrote none of the code.

**How it showed.** In an open branch, another run changed a file while `git commit` waited for its editor. The agent had edited only a file that had had the same content. Git made the commit, and died of `SIGBUS`.

**Cause.** It was not traced. It is probably that of [the stash's needless read](stash-reads-untouched-files.md), which fails where a conflict may not end the attempt.

**Fix.** None was tried.

**Test.** `faults/run git/commit-dies-over-a-twin`, which is expected to fail.
