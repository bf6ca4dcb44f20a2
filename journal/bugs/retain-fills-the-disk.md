# `retain` filled the disks that it should free

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Stores at 78% went to 100% after `retain 1`, and stayed there.
- **Cause.** A scrub moved the live pieces of all thin segments before it deleted any.
- **Fix.** A pass takes the emptiest segments, as many as the free space can hold, and the next pass follows at once.
- **Test.** [faults/store/retain-fills-the-disk.sh](../../faults/storage/retain-fills-the-disk.sh), which fails at 9887434.
