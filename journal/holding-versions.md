# Holding versions

Whatever may still read a version holds it first.

| reader | what it holds | how |
| --- | --- | --- |
| a run from a snapshot, `--resume`, `--auto-apply`, `apply`, `revert` | the oldest version that any attempt reads | one log record |
| kept changes | the receipt's fork | the record of the run's end |
| a queued run from a snapshot | the snapshot's version | each commit of its tenant's queue |
| a backup | all that was retained when it began | a call that stays open, and a minute more |
| an import, an export, `cat`, `diff` | the version that it reads | its gateway's heartbeats |

We first had kept changes inherit their run's pin. Each dry run from a snapshot then renewed the snapshot, which `TestSnapshots` caught.
For the same reason a backup holds where the horizon would be without other readers, and not the horizon itself.

`TestNothingInUseIsCollected` simulates `retain 1`. With the workers' pins taken out, 9 of its 20 seeds fail. It takes no backup of snapshots.
