# Git's work did not outlast snapshots and moves

- **Found by.** A tester, a model that wrote none of the code. It also wrote the fix.
- **How it showed.** A run from a snapshot had no stash or commits, and its first commit replaced their message and author. A tenant with read prefixes could start from no snapshot whose run had used git. With `retain` set, `git status` in a moved branch said `unable to read tree`.
- **Cause.** `.git` was left out as scratch, and counted as a path outside the prefixes. After a move the trunk's commits were made again from the history, and had other ids once any of that was collected.
- **Fix.** A snapshot holds `.git` and the trunk's commits, and keeps the version that git shows. Keeping all the versions behind those commits was not tried: it would hold up to 4,096 more for every run that uses git. If the tenant may now read less, the repository is dropped, since it names files and commits.
- **Test.** `TestGitOutlastsSnapshotsAndMoves`, in [e2e](../../e2e/snapshots_carry_test.go).
