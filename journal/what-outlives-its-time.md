# Proofs, copies, calls and voters that outlive their time

Four faults at `eb55a06` lost or could lose acknowledged work, and 10,000 simulated seeds had missed them all. In each, something that had been true
was used after it no longer was. All four were fixed in `a73eb86`. The options that were not built were judged by argument, not measured.

## A proof of staging

A commit was parked with its body on two stores. One set damaged rows aside and healed, and then the other lost its disk. The
proof still named both incarnations, so the commit was acknowledged with no body anywhere. Reading the code gave two more ways to lose a staged piece
without restarting: a shard that moves away and back, and damage to the piece, which nothing repairs until a commit uses it.

| option | verdict |
| --- | --- |
| proofs expire | Rests on a clock, and a loss inside the period still counts |
| a tenure for each replica in the shard map | Covers moves only. The leader does not know of damage |
| the store takes a new incarnation whenever staged pieces may be gone | Chosen. The proof and the ledger's check stay as they were |

The cost is that commits in flight are staged again, for all of that store's shards. A new incarnation for every damaged piece would
make a store useless for staging all through a scrub, so there is one when the doubt begins and one after each scrub that found something.

That alone leaves a race. A store may act on "drop the shard" after it has been given the shard again and has reported
the old copy as caught up. So a heartbeat says which configuration the store had acted on, and only then does its progress count for a move.

## A copy of a shard

A copy checked that the shard was held, and it was: again. Its earlier pages had gone with the drop. Reads, collections, checkpoints and
the durable index made the same test by comparing indexes, which a rebuilt shard passes. A position now carries a count of drops, and all of them compare that.

## A call

A paused gateway applied `retain 5` after `retain all` had succeeded elsewhere. Tenants had compare-and-set, but the gateway read afresh and tried again.

| option | verdict |
| --- | --- |
| a deadline in the call | Rests on clocks, and a failover is over in 3 s |
| the gateway notes the log's index when it reads the call | A gateway that is paused before it reads sees a new index. Kept for callers that send no fence |
| an id that the ledger remembers | Stops a copy of a call that succeeded. A call that the operator gave up on still lands after their next one |
| the client reads the index first, and any later decision on the subject supersedes it | Chosen, with an id as well, so that a lost reply does not apply it twice. It costs one more round trip a try |

Decisions that change nothing or fail must be logged too: `retain all` changes nothing, and is exactly the call that must win.

For kills we first meant to stamp each run with the index at which it was asked for. Streamed runs have no such index, and getting one would
cost the commit path a call. Instead whoever is about to kill asks whether the fence is still open. If so the kill has not been answered, and
whatever was seen before that question is fair to end.

A first heartbeat used to displace anyone, so a late one killed a live worker's runs, and could have given a store its old
incarnation, and proofs, back. It now names the incarnation that it displaces. Going through every call found one more: a copy of an acceptance that had been
answered "your lease ran out" could start a run that nobody executed. That answer is now final, like a refusal.

## A voter

With three voters, the leader and the leaver could commit the removal and what followed. That was then on one of the two disks that stayed.

| option | seeds of 20 in which the log forked |
| --- | ---: |
| as it was | 10 |
| propose only when those that stay have answered in the last 300 ms and are close behind | 6 |
| that, and count the leaver's acknowledgements only as far as a majority of those that stay has got | 0 |

The seeds are the simulation's first 20 of that story, at `53c1b67`. The obvious fix is not enough, because a voter can be cut off between the check and the commit.
Joint consensus would do as well, but needs a new kind of log entry, and the [rejoin rule](rejoin-rule.md) knows one set of voters. It was not built.
The check stays, since without it a removal would stop commits until the straggler came back.

## Each kind of late call

| call | why a late copy changes nothing |
| --- | --- |
| accepting a run, an import or a policy | its id is live or has a receipt, or its refusal is remembered |
| a restart | it is accepted only while the run has no worker, and only from a worker whose lease is current |
| an attempt's calls | they name the run's serial, the attempt and the worker's incarnation |
| a kill, or a change of a tenant, a node or the history kept | its [fence](../docs/api.md#what-callers-can-rely-on) names a subject and a log index, and a call on that subject has been decided since. Calls that fail or change nothing count too. The last 4,096 are remembered, and a call older than those is turned away |
| a kill of queued runs | the worker asks the leader whether the fence is still open |
| a node's first heartbeat | it must name the incarnation that it displaces |
| adding or removing a sequencer | it names the membership that it changes |

## How much the leader remembers

The leader remembers the fences of the operator's last 4,096 calls, and turns away any that is older. It remembers its last 65,536 refusals or more.
It sends a call that may date from an earlier leader's time back to its caller once, which costs a round trip just after an election.
A worker that returns after it was given up drops its queued runs, and their callers send them again.
