# A hard link repeated a time

**Who found it.** It was a lead from a tester of the mount, a model that wrote none of the code.

**How it showed.** After `ln -f b a`, with both from one import, `a` had other content at the same time and size.

**Cause.** A link took its source's stored time as it was.

**Fix.** Both names get the odd time of a renamed file, which no commit stores.

**What is left.** Links to two files of one import still share that time. Timing a link as a write would end that, but the names share an inode, so the source would move too.
A stale output would then look new once it had been linked, which is worse.

**Test.** `faults/mount/hard-link-repeats-a-time.sh`. Its case `twice` is expected to fail.
