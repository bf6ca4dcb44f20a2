# Stalls and storms

**The problem.** With a million live runs, a few steps held the deciding thread for half a second or more, and gateways
could flood it with calls. A benchmark of the ledger at that size found the steps, and a cluster of 150,000 sleeping runs found the calls.

`BenchmarkStalls` has 1.1M live runs on 1,000 workers, 1M directories and 16M changed keys. These are the thread's CPU
times for its longest step, in ms. Both versions ran at the same time on a virtual AMD EPYC that was busy with other work.

| step | release 0.3 | now |
| --- | ---: | ---: |
| losing 30 workers | 769 to 969 | 24 to 48 |
| losing 333, a zone | 9,585 to 10,824 | 26 to 47 |
| capturing a snapshot | 131 to 557 | 76 to **112** |
| a batch of 1,000 commits just after that | 21 to 47 | 1 to 5 |
| publishing 2M files in 100,000 directories | 768 to 1,449 | **152 to 224** |
| logging one chunk of those | 24 to 29 | 19 to 30 |
| a batch of acceptances, while the tables grow | 35 to 90 | 28 to 49 |
| each second's sweep | 14 to 21 | 18 to 30 |

Those are the ranges of four pairs. The goal was 100 for every step. Publishing misses it, and capturing is about at it: one more run took 27, and I did not find why it varies so.
Loading 64 runs ahead in the sweep, in place of a page, gained nothing (8363da1).

## Lost workers

Each lost worker cost a pass over all live runs, and all were lost in one batch.

| option | verdict |
| --- | --- |
| one pass for all lost workers, in parts of 4,096 runs | Not built. A worker would be half lost between parts, and its heartbeats and a failover would each need a rule. Workers that restart would still cost a pass each |
| a list of runs for each node | Not built. Every commit would touch two other runs to unlink its own |
| **a hash of the node beside each run's place in the table** | A worker's runs are found by scanning 4 MB, and a commit pays nothing. A batch loses whole workers until it has done a batch's work |

One worker's runs are still lost in one step, at about 1 µs each.

## Snapshots

A snapshot shared the table's buckets, and each bucket was copied before it was next written. Now nothing is copied. The
index goes on writing in place, and lists each entry that it overwrites until the snapshot has been written.
Clamping newer versions to the snapshot's head would have been simpler, but a leader's index has verdicts that may never commit. A false change
could then abort an attempt that holds a reservation.

Capturing made a 170-byte message for every run. Most runs have only an acceptance and a fork, so those are all that is
copied unless a record has named the run since. Keeping the small entries but reading all of each run took 148 ms, and 109 when all of it was loaded ahead.
I had expected the copy of the 1M directories to matter. It takes 10 ms.

The table of ids doubled in one step. It is now 64 parts that each grow alone.

## Imports

Publishing 2M files validated 4M keys, collected 4M more to test them against the reservations, and marked those changed.
The pipeline alone made this worse, 1,316 ms against 920, since the shared table is slower to write.

| option | verdict |
| --- | --- |
| keep a set of each import's keys on every sequencer, as its chunks arrive | Not built. It costs 130 bytes a file, and a first import needs none of it |
| validate on another thread, and then look at the changes since | Not built. The ring would have to keep everything since then, for as long as the commit is parked |
| **prepare in steps on the deciding thread, and watch the keys that are validated** | It needs no thread, the tenant is charged for each step, and the simulation can run it |

At the commit the set of changed keys is attached to the index, and lookups ask it too until it has been merged. A large import now waits
only for those of its keys that are held or wanted, and no longer declares every other.

The directories are left: working out which appear, sorting them, and counting their names. They depend on every commit
in between, so doing that ahead needs a second kind of watch. Counting each directory once, and sorting only those that appear or vanish, halved that part from 0.2 s to 0.09.
A follower has no set, and marks the keys on its replaying thread. That delays only a failover at that moment.

## Waiting for a run

A gateway that had not placed a run asked the leader about it every 2 s. So did every caller that waited for a receipt.
After one of two gateways was killed under 150,000 runs, that was 37,000 calls a second. Now a call that the leader has held for 2 s
is followed by one that finds the worker, and the gateway waits there.
With 200 runs asked for again, the leader got no such call after the first 6 s.

## The calls of one run

An attached run made four calls of the leader: to authenticate, to be accepted, to find its worker for live output, and to commit.

The gateway chose that worker itself, so it now asks there. The leader's answer had also said whose run it is, and a request can
repeat another tenant's id. So the worker names the tenant with the frames. If it names none, as one of release 0.3 does, the gateway asks the leader.
200 runs of 0.3 s made 5.4 calls each before and 4.3 after, with the client's probe and the gateways' own calls.

The call to authenticate stays, so a run makes three and not two. It is what makes a revoked token, or a new limit, hold for the very next call.
It could travel with the acceptance. But every answer that involves no acceptance would then need it after all, and a worker or leader of release 0.3 would
ignore it. And it gains little: concurrent callers share one call, and a client that waits makes the same call four times a second to probe its gateway.
The durable queue has since come to need that call's head too, to see whether a run's id is queued already.

## Shards

The number of shards cannot change, and 12 cannot use more than a few stores well. `init` now makes 240. Against 24 shards, 480 cost
nearly idle stores 18% more CPU, and 2% more lookups. That is cheaper than building resharding. `up` keeps 12.
