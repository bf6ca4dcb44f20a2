# Scratch held up a checked commit

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** Under a required check, an open branch with 200 MiB in `/tmp` took 10 s to commit. In 0.4 it took 0.1 s. A move paused a branch for as long.

**Cause.** Such a commit now [saves its scratch first](conflict-brings-back-old-scratch.md). The worker read the archive as it does a flood of output, with a rest after each read.

**Fix.** The worker reads its own command's archive without resting, up to the size that one may have. The copy itself remains.

**Test.** `faults/clients/scratch-holds-up-a-checked-commit.sh`.
