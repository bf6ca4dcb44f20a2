# A dry run from a restored snapshot kept nothing

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** It ended `conflict`, where before the backup it succeeded.
- **Cause.** Its stale reads were owed, so it was taken for a repair that had failed.
- **Fix.** A dry run keeps its work whatever the snapshot owes. Any other run ends `conflict`, with its changes kept.
- **Test.** `faults/operator/run-from-restored-snapshot-keeps-nothing.sh`.
