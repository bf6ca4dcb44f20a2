# A refresh stripped a committed fix

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** The agent's files lacked its commit for a moment, to see a test fail. A refresh took the fix out of the commit, and said nothing.

**Cause.** Commits that lead to `HEAD` merged only under a rule, since the branch was taken to report the rest. It reports only what the files have.

**Fix.** They merge by lines. If that fails, the next command that checks out or shows a commit's files fails once, and names the file and the old `HEAD`.

**Test.** `TestARefreshTakesNothingOutOfACommitUntold`.
