# A hard link makes its source newer (open)

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it shows.** After `ln source backup`, `make` builds an output that came in the same import, and fails if the generator is not installed.

**Cause.** [A linked file now takes the time of a renamed one](hard-link-repeats-a-time.md), a nanosecond past the rest of its import.

**Why it is open.** Moving it only when the new name had a file was rejected on paper: `ln -f` links to a temporary name and then renames that.
The earlier fix stays, since a missed build is worse than a needless one.

**Test.** `faults/mount/hard-link-makes-its-source-newer.sh` is expected to fail.
