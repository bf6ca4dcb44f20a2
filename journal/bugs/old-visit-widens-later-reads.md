# A visit to an old commit widened later reads

**Who found it.** A tester of the fix for [sameness-is-no-read](sameness-is-no-read.md), a model that wrote none of it. No release had the bug.

**How it showed.** An agent checked out an older commit, came back, and mended a regression by hand. Its run then conflicted with every commit. So did one that ran `git log --grep=%T`.

**Cause.** The worker never forgot the visit, so a file that matched the older commit looked like the result of a soft reset. And a pattern was taken for a format.

**Fix.** It forgets the visit once a command ends with both `HEAD` and the files in the present. `--grep`, `-S` and `-G` are no formats.

An edit during the visit, to a file that the visit changed, also looked like a soft reset. The worker now notes that the files went to the past with `HEAD`, and takes later changes for the agent's own.

**Test.** `faults/run git/old-visit-widens-later-reads`.
