# A run lost its snapshot before its second attempt

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** Under retain, a run that had started from a snapshot ends cannot_start ("it is gone") at its first conflict or lost worker, and the snapshot's work and its own are lost.
- **Cause.** A run pinned its snapshot only if that was stale or had a git repository, though every attempt loads it anew.
- **Fix.** It always pins first. So do `--resume`, `apply` and `revert`. See [holding-versions](../holding-versions.md).
- **Test.** [faults/store/snapshot-collected-before-second-attempt.sh](../../faults/storage/snapshot-collected-before-second-attempt.sh), and `TestNothingInUseIsCollected`.
