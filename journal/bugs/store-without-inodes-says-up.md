# A store with no inodes said `up`

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** It waited for room and applied nothing, while `status` showed it as sound.
- **Cause.** Its report went by free bytes alone.
- **Fix.** It reports that it is waiting, whatever the disk lacks.
- **Test.** [faults/disks/store-without-inodes-says-up.sh](../../faults/storage/store-without-inodes-says-up.sh).
