# A hook's look at the index rolled it back

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A pre-commit hook looked at `.git/index`. The next `git checkout -- .` then wiped the committed work.

**Cause.** The full index, made before the commit, was taken whole for what a tool had staged.

**Fix.** The worker keeps the index that it gave, and takes only what the tool changed. It does so as soon as the command ends, so `/usr/bin/git` finds no old one either. The sandbox's git now waits for such a command, and makes one more call.

**Test.** `faults/run git/hook-rolls-back-the-index`, and `TestAHooksIndexDoesNotOutliveItsCommand`.

Ignoring an index that was never written is not enough: `/usr/bin/git status` rewrites it.
