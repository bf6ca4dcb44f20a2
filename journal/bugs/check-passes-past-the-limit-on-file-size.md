# A check passed after it met the limit on a file's size

**Who found it.** The model that made checks fail at limits, while it wrote their test.

**How it showed.** The required check `! truncate -s 100G big` passed, though the same with 1 GiB and one byte failed.

**Cause.** `RLIMIT_FSIZE` stopped the program before the mount saw the call, and the kernel keeps no count of that.

**Fix.** Sandboxes no longer have that limit. The mount bounds the workspace's files, and tells the check. Elsewhere the room is bounded, and many files could take as much of it as one.

**Test.** `TestACheckThatMeetsALimitFails`.
