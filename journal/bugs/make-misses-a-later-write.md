# A slow run's source looked older than the output

*The fix is superseded by [file-times](../file-times.md).*

- **Found by.** A model that also wrote the fix, while working on [the stale output](make-commits-stale-output.md).
- **How it showed.** A run wrote a source, another built from the old one and committed, and then the first committed. `make` kept the output.
- **Cause.** A file was committed with the time of its write.
- **Fix.** The leader stamps again, in their order, the files that were written before the last commit that may have built something.
- **Test.** [faults/branch/make-misses-a-later-write.sh](../../faults/times/make-misses-a-later-write.sh), which fails without the fix.

Its variant `once` passed without the fix too, so it only guards the order within a branch.
