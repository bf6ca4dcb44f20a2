# Late reads

**The problem.** An agent that has thought for seconds reads a new file. Its branch first asked the leader for a newer snapshot,
since a file that changed meanwhile would doom it. Through a gateway that is two or three round trips, in nearly every `tidewater`
run, and all but a few percent of those files had not changed.

**The choice.** The store knows whether they have. The branch looks them up at its old version, and the store refuses if it has
a later change to one. Only then does the branch call the leader. A replica that lags can miss a change, which costs a conflict and
never a wrong answer. Polls still advance the snapshot, and still stop a doomed attempt.

A file that has changed now costs one round trip more, and a doomed attempt may stage its bodies before it finds out.
Listings, counters, mailboxes and files that the mount has prefetched ask the leader as before.

**Measured** with `tidewater --scale 0.1 --agents inline --duration 15s`, 18 workers, and a trial build that held each write for 3 ms.
The machine's load average was 50 to 200, so the runs differ by more than the builds do.

| | added wait p50, ms | less the commit's p50 | attempts a commit |
| --- | --- | --- | --- |
| before | 178, 176, 144, 148 | 131, 130, 106, 109 | 1.10, 1.10, 1.10, 1.14 |
| c469a4d | 129, 156, 137 | 89, 109, 96 | 1.12, 1.13, 1.12 |

**A wrong guess.** We expected the stores' feed, which has one request in flight, to hold lookups up on such a network.
A lookup waited 1 to 2 ms at the store, so the feed was left alone.
