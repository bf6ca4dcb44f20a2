# A backup under `retain` left out snapshots

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** Under retain, a backup that takes a while exits 0 but silently leaves out snapshots that were usable at its version.
- **Cause.** It held only its own version, and passed over collected snapshots in silence.
- **Fix.** It holds all that was retained when it began, and fails if that hold lapsed. See [holding-versions](../holding-versions.md).
- **Test.** [faults/operator/backup-under-retain-omits-snapshot.sh](../../faults/backups/backup-under-retain-omits-snapshot.sh), and `TestBackupsHoldWhatIsRetainedAndNotEachOthersPins`.
