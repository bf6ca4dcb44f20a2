# Reading the queued ids stopped every run

**Who found it.** The lead engineer, a model, in a power cut at the brief's full size.

**How it showed.** A backlog of 170,000 runs cleared at a rate that swung between 1,000 and 13,000 a second, on machines that were up to half idle.
Of the 96,000 runs that arrived from second 76 to 100, nine in ten were accepted only after second 104, and had waited at no worker. In seconds 102 to 104 the cluster accepted 13 a second.
Gateways' profiles had most of their own work in `refreshQueue`.

**Cause.** A gateway must know which ids are in the durable queue before it starts a run, so every request waited for a read of that queue which was under 2 s old.
With a backlog, 40 tenants each add to it every second, and the stores are at their slowest.

- A whole read fetched the campaigns one after another, and was cancelled after 2 s with the request that had begun it.
- Each announcement of an addition took two more reads, under the same lock. So announcements went unconfirmed, and the gateway could no longer go by those.
- Runs that came out of the queue waited too, though they had no use for the answer. So the backlog could not shrink.

Nothing started until the stores had fallen idle. Then all started at once, and slowed the stores again.

**Fix.** No campaign's read waits for another's, and versions put their results in order. A whole read goes on when its callers give up.
After 100 ms a request goes by the announcements, if the leader says that none was missed, and all requests share that question. Runs from the queue ask nothing.

**Wrong guesses.** That the backlog was giving way to new runs at the workers, and that the leader was refusing for lagging stores. The history ruled out both: no new run got through either, and none had waited at a worker.
One machine did not show the fault, since its stores answer in under a millisecond.

**Test.** `TestSlowStoresDelayTheDirectoryNoMoreForManyCampaignsThanForOne` has 80 campaigns and reads of 0.3 s, in simulated time. `TestReadsThatOverlapLeaveTheDirectoryAsTheLaterSawIt` covers the ordering.
