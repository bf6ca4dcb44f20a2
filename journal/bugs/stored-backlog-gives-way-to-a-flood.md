# A stored backlog had half its share beside another tenant's flood

**Who found it.** A model that logged which rule kept each tenant waiting.

**How it showed.** One tenant's flood had moved to the durable queue. Others then flooded, and it got 45% of its share of CPU for as long as they did.

**Cause.** Stored runs took only what a worker had to spare, while any new runs kept coming.

**Fix.** They give way only while new runs do not pile up. See [the options](../onsets-and-stored-backlogs.md#a-stored-backlog-gave-way-to-floods).

**Test.** `TestAStoredBacklogHasItsShareBesideAFloodOfNewRuns`.
