# A store stayed behind for good

- **Found by.** A tester of sequencers and stores on failing disks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It said `up`.
- **Cause.** A full sequencer's empty answers counted as success.
- **Fix.** An empty answer from behind the leader's index is a failure.
- **Test.** [faults/disks/store-never-copies-past-trim.sh](../../faults/storage/store-never-copies-past-trim.sh), which fails at 9887434.
