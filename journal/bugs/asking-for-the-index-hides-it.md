# Asking for the index hid it

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** After `git rev-parse --git-path index`, no program found `.git/index`. `/usr/bin/git clean -fd` then deleted every file, and that landed.

**Cause.** The sandbox's own git is told that there is no such file, and the kernel remembered that for all programs. So it did where git is told that a forbidden path is missing.

**Fix.** The kernel may remember a miss only if every program would get it.

**Test.** `faults/git/asking-for-the-index-hides-it.sh` and `faults/git/gits-miss-hides-a-refusal.sh`.
