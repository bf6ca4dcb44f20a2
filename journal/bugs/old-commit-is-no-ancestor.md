# An old commit was no ancestor of the trunk (partly open)

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** With over 1,024 versions, an agent began a branch at a commit from `git log FILE`. Merging it brought back a file that another run had deleted.

**Cause.** A file's older commits were grafted under the trunk only for the command that listed them.

**Fix.** Every command gets the graft if its `HEAD`, or a commit that it names, is among those or is built on them. Once there are any, that costs one more process for each command.

**Still open.** Each set of files has its own chain, since a true id needs every ancestor. So ids from the logs of two files are unrelated. `/usr/bin/git` and libraries get no graft.
Writing it to `.git/info/grafts` was ruled out on paper: a snapshot keeps that file and not the commits.

**Test.** `faults/run git/old-commit-is-no-ancestor`, and `TestAFilesHistoryReachesPastTheNewestVersions`.
