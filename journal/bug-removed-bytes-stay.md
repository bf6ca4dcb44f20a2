# Removed bytes stay on the stores' disks

- **Found by.** It was on the list of known bugs, from a reading of the manual. The script was written later, by a model that also made the fixes.
- **How it showed.** `retain` does not erase a line that a small rewrite removed.
- **Cause.** They are in the base of the file's delta.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/store/removed-bytes-stay.sh](../faults/store/removed-bytes-stay.sh), which is expected to fail.

Not attempted.
