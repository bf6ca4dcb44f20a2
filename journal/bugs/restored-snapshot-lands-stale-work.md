# A restored snapshot landed stale work

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a restore, `run --from SNAPSHOT -- ls -l` committed a total that was made from an old price.
- **Cause.** As in [restored-snapshot-lands-half](restored-snapshot-lands-half.md).
- **Fix.** The same. The run ends `conflict`, with its changes kept.
- **Test.** `faults/operator/restored-snapshot-lands-stale-work.sh`. `TestOnlyAProgramThatWasToldPays` in `branch`.
