# `make` commits a stale output

*The fix is superseded by [file-times](../file-times.md).*

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It says that the output is up to date.
- **Cause.** A rewrite of the same size gets the next second, so quick rewrites put a file in the future.
- **Fix.** A branch's later writes follow a stamp that is ahead, and its commit waits until that stamp is past. Only a branch whose mount has shown several files waits.
- **Test.** [faults/branch/make-commits-stale-output.sh](../../faults/times/make-commits-stale-output.sh), which fails at 9887434.

A clock for the whole workspace was rejected on paper: it would run ahead without bound beside any hot file. Holding every such commit would limit a counter in a file to one commit a second. So the variant `alone` is still open: a file that runs rewrite quickly, with no look at any other, gets ahead of the clock. A file in which many edits merge at once does too.

Showing such a file with an earlier time was rejected on paper too. The mount cannot tell an output from a source, and a source that is shown too early gives the same stale build.
