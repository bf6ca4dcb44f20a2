# Named files in a cache kept a small disk full

**Who found it.** The model that wrote [the search for deleted files](innocent-run-killed-for-space.md), in its test.

**How it showed.** One run filled `/cache` on a disk smaller than `--cache`. Another, which deleted all that it wrote, was killed for that, and the files stayed.

**Cause.** Each run answered for the named files up to all that it had written. Only `--cache` started a trim.

**Fix.** What a run deleted before it reached the disk is taken off, by `cancelled_write_bytes` of proc_pid_io(5). A cache that no run is using is trimmed once it has four fifths of the room.

**Test.** `faults/workers/cache-keeps-a-small-disk-full.sh` and `TestACommandThatDeletedWhatItWroteIsNotChargedForAnothersFiles`.

**What is left.** A run whose files were flushed before it deleted them is still suspected, and a busy machine flushes early. So `only-the-holder-is-killed-for-space:named` stays a race, though it passed four times of four.
A run can also lower its count by deleting another's new files. The cache is not trimmed for room while any run uses it, since that run would keep the old one.
