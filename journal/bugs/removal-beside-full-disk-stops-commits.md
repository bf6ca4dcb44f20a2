# Removing a sequencer beside a full one stopped all commits

- **Found by.** A tester of sequencers and stores on failing disks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The removal was logged, and nothing committed until the full disk had room.
- **Cause.** A voter that answered heartbeats and was under 256 entries behind counted as keeping up.
- **Fix.** A removal or promotion waits until the peers that it needs have the log as it was when the change was asked for.
- **Test.** [faults/disks/removal-beside-full-disk-stops-commits.sh](../../faults/storage/removal-beside-full-disk-stops-commits.sh), which fails at 9887434.
