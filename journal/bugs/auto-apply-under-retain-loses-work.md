# `--auto-apply` under `retain` lost its kept changes

- **Who found it.** A tester of runs, a model that wrote none of the code.
- **How it showed.** Under retain, an --auto-apply run that ends in a conflict says that its changes are kept, but 2 s later diff and apply --repair fail with 'older than the history', though it is the newest run.
- **Cause.** The changes were made on the agent's fork, and the leader held only the fork of the attempt that applied them.
- **Fix.** The run pins the agent's fork, and its receipt names the oldest version that its kept changes need. See [holding-versions](../holding-versions.md).
- **Test.** [faults/runs/auto-apply-under-retain-loses-work.sh](../../faults/apply/auto-apply-under-retain-loses-work.sh), and `TestNothingInUseIsCollected`.
