# A late start landed a campaign twice

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** A 'campaign start' that the client gave up on (stalled link) arrives after the campaign was finished and removed, makes it again under new ids, and every line lands a second time.

**Cause.** `remove` deleted the header that held the fence, and Python sent no position.

**Fix.** A campaign's fence is now kept by the leader, and not in its header: see [fences at the leader](../fencing-campaigns.md). Python sends a position with each try.

**Test.** `faults/queue/late-start-lands-twice.sh`.
