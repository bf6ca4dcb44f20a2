# One odd file in /tmp cost a moved branch its $HOME

- **Found by.** A tester, a model that wrote none of the code. It also wrote the fix.
- **How it showed.** With a file of mode 0 or of 300 MB in `/tmp`, a moved branch had an empty `$HOME`. A large ignored file cost it git's stash. Hard links became copies. A run from a snapshot had none of the image, limits and environment that its folders were made in.
- **Cause.** The folders were one archive, which any error spoiled, and `.git` went with the ignored files.
- **Fix.** The archive takes unreadable files and hard links. A move gives up first what a build can make again. A snapshot holds its sandbox's settings, which the tenant's limits bound when a run starts.
- **Test.** `TestASnapshotCarriesItsSandbox`, in [e2e](../../e2e/snapshots_carry_test.go).
