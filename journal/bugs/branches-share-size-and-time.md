# Different contents had one size and time

*The fix is superseded by [file-times](../file-times.md).*

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** Four rewrites in two branches all had the same nanosecond, by which a shared cache would take them for one.
- **Cause.** A file that is ahead of the clock got a time that followed from its old one alone.
- **Fix.** A fraction of the write's own time is added.
- **Test.** [faults/branch/branches-share-size-and-time.sh](../../faults/times/branches-share-size-and-time.sh), which fails without the fix.

The first fix covered only rewrites of the old size. The script's control then failed, and became the variant `longer`.
