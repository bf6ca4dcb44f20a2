# `--auto-apply` lost its fork while it ran

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** Under retain, an --auto-apply run that lost two conflicts during its check ended `aborted`, with kept changes that could not be read.
- **Cause.** The changes were made on the agent's fork, and the leader held only the fork of the attempt that applied them.
- **Fix.** The run pins the agent's fork, and its receipt names the oldest version that its kept changes need. See [holding-versions](../holding-versions.md).
- **Test.** [faults/core/live-auto-apply-loses-its-fork.sh](../../faults/guarantees/live-auto-apply-loses-its-fork.sh), and `TestNothingInUseIsCollected`.
