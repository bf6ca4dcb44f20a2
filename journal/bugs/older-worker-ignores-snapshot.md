# An older worker landed a run without its snapshot

- **Found by.** A tester, a model that wrote none of the code. It also wrote the fix.
- **How it showed.** With one worker left at release 0.3, `run --from` committed none of the snapshot's work, and after its family had landed.
- **Cause.** That worker ignores the field.
- **Fix.** Gateways refuse `--from` and `--resume` until every node is upgraded. A gateway of release 0.3 cannot, so the changelog still says to wait.
- **Test.** `TestNoRunStartsFromASnapshotOnAnOlderWorker`, in [e2e](../../e2e/snapshots_carry_test.go).
