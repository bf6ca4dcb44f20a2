# `--auto-apply` lost its fork once it had ended

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** Under retain, an --auto-apply run that ends conflict says that its changes are kept, but a second later diff and apply --repair fail as older than the history, so the work is gone.
- **Cause.** The changes were made on the agent's fork, and the leader held only the fork of the attempt that applied them.
- **Fix.** The run pins the agent's fork, and its receipt names the oldest version that its kept changes need. See [holding-versions](../holding-versions.md).
- **Test.** [faults/store/auto-apply-loses-its-fork-under-retain.sh](../../faults/storage/auto-apply-loses-its-fork-under-retain.sh), and `TestNothingInUseIsCollected`.

The script's agent once slept for 20 s, in which a busy machine did not land the 60 commits. It now sleeps until they have landed.
