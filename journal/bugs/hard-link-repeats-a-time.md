# A hard link repeated a time

**Who found it.** It was a lead from a tester of the mount, a model that wrote none of the code.

**How it showed.** After `ln -f b a`, with both from one import, `a` had other content at the same time and size.

**Cause.** A link took its source's stored time as it was.

**Fix.** After each link, and each rename of a linked file, the branch asks whether a new name may have shown that time with other content.
It may have if it held a file of the source's commit, which a lookup at that version tells, or if this worker remembers another file there. All the names then move a nanosecond or two, to a time that none has shown.
It costs a lookup for each link to a committed file.

**What failed.** Giving every linked file the odd time of a renamed one left links to two files of one import alike, and [moved sources for no reason](hard-link-makes-its-source-newer.md).
Timing a link as a write would move the source too, since the names share an inode. A stale output would then look new once it had been linked.

**Test.** `faults/mount/hard-link-repeats-a-time.sh` and `faults/mount/hard-links-keep-times-apart.sh`.
