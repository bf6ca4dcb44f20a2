# A refresh that dropped nothing counted as an abort

**What happened.** After one dropped edit, an agent held that file for half a second. Any later commit to the file overrode the hold, and the leader
then refused the attempt's calls. Its next refresh was an abort, whether or not it had written the file again. That broke the fifth promise.

**The fix.** An attempt that keeps its work, and holds only writes, is no longer ended by an override. Its commit is validated in full anyway. The branch
used to leave held keys out when it asked what had changed, so it now includes them unless it reserves its reads. The worker says so in `Retry.survives_override`,
since one of release 0.3 would advance past the change.

**Attempts that hold their reads** were fixed later. They still leave held keys out, or each new read would send all the others. But they ask again about all
before the snapshot advances, which is rare. Without that, `TestAnOverriddenHoldOnAReadPinsTheSnapshot` shows a wrong commit.
