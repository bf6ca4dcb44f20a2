# A folder was older than what it outdated

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** An output depended on a folder. After a file left the folder, `make` kept the output, and it landed. That took a file ahead of the clock, a repair or a snapshot. `touch` on a folder did nothing.

**Cause.** A folder's time was the clock's, or the start of the attempt, and had no place in the branch's [order of files](../order-of-files.md).

**Fix.** A change to its names, a `touch`, and a refresh or repair that finds other names there all put a folder after every file so far. A saved branch [keeps that place](built-folder-looks-new-in-a-snapshot.md).
A removal now counts as the branch's first write, so the [shared second](quick-rewrites-share-a-second.md) can follow one too.

A folder that an earlier commit changed has the attempt's start, which was before an output that was ahead of the clock. [No file is ahead now](../outputs-and-sources.md#no-time-ahead-of-the-clock).

**Test.** `faults/times/folder-is-older-than-what-it-outdates.sh`.
