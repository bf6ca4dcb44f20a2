# An old commit was no ancestor of the trunk

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** With over 1,024 versions, an agent began a branch at a commit from `git log FILE`. Merging it brought back a file that another run had deleted.

**Cause.** A file's older commits were grafted under the trunk only for the command that listed them.

**First fix.** Every command got the graft if its `HEAD`, or a commit that it named, was among those or was built on them. But each set of files had a chain of its own, so ids from two logs were unrelated, and `/usr/bin/git` got no graft.

**Fix.** Each old version is now a pair: its commit, on one for all the versions before it. So it has one id in a run, whichever file it is shown for.
`.git/info/grafts`, which any git reads, joins all the pairs that have been shown into one line under the trunk. A command that lists commits gets only its own files' pairs, unless it starts from an old commit.
Joining the old chains by grafts was ruled out on paper: of two commits for one version, the second would show no change.

**Cost.** One more process for each command, once there are any pairs. `/usr/bin/git log` lists them all. A library that ignores grafts still sees no link.

**Test.** `faults/run git/old-commit-is-no-ancestor`, and `TestAFilesHistoryReachesPastTheNewestVersions`.
