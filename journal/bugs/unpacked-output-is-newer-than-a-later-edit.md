# An unpacked output was newer than a later edit

- **Who found it.** A tester of the fixes to checks and the mount, a model that wrote none of the code.
- **How it showed.** While files were ahead of the clock, `tar` unpacked an output that it had packed, and `make` then ignored an edit to its source. Release 0.4 did not have this.
- **Cause.** A recent date is [moved along with the files](../order-of-files.md#dates) unless the branch has shown it. `tar` cuts a time to its second, so it was moved twice.
- **Fix.** The whole second of a shown time counts as shown. A copy that is cut to milliseconds or microseconds would still be moved twice, by reading of the code.
- **Test.** [faults/mount/unpacked-output-is-newer-than-a-later-edit.sh](../../faults/times/unpacked-output-is-newer-than-a-later-edit.sh).
