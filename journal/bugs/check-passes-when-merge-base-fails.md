# A check passed when git merge-base failed

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** `git diff $(git merge-base origin/master HEAD) | xargs lint` passed having linted nothing. So did five other ways in which git gives up.

**Cause.** Too few commands counted as questions, a usage error did not count, and neither did a failed `-C` or another work tree.

**Fix.** Those all count, as do aliases, `branch --contains` and their like. Only a command whose every operand is `REVISION:PATH` may be told that there is no such file.

**Test.** `faults/run git/check-passes-when-merge-base-fails`.
