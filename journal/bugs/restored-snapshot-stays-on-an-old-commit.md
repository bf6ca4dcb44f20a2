# A restored snapshot stayed on an old commit

- **Found by.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** A snapshot was taken on an older commit. After a restore, `git checkout main` did nothing, and the old files landed over other runs' commits.
- **Cause (read).** A backup dropped the repository, so the old files looked like the agent's edits.
- **Fix and test.** Those of [the other losses of git's state](restored-snapshot-drops-a-work-trees-edit.md). The finder's script passes too.
