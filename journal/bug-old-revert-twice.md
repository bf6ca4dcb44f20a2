# A `revert` of eb55a06 takes effect twice

- **Found by.** It was on the list of known bugs, from a reading of the manual. The script was written later, by a model that also made the fixes.
- **How it showed.** A counter ends at -5.
- **Cause.** It left no marker, and nothing tells a commit that such a revert may have undone.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/other/old-revert-twice.sh](../faults/other/old-revert-twice.sh), which is expected to fail.

Not attempted.
