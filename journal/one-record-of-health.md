# One record of peers' health

## The problem

Eight loops in Go turn from one peer to another: the client's calls and its pipeline, the gateway's placement, the link
to the leader, reads, staging, a store's fetches from its peers, and its pull of the log. Between them they had four
constants for silence, three cooldowns and three rules for pausing. None bounded its retries, and what one learned of a
peer the others did not know.

## Options

| option | verdict |
| --- | --- |
| One loop for all | Not built. A read wants any replica, staging a majority, the link whoever leads, and placement the least loaded. One loop would have been mostly callbacks |
| One retry budget for the whole process | Not built. Calls to a lost shard would keep it empty, and switch hedging off for the sound shards |
| **One record and one budget for each peer, shared by every loop** | Chosen: `failover.Peer`, which lives in the connection's client |

A retry is never dropped, since a fault may cost only time. With no budget it waits for half a second. Leaving a peer
that has failed is free, or the loss of a zone would be slow. The search for a leader and the pull of the log share only
the limit on silence. Each has one call open to a peer at most, and must notice an election at once.

What the budget gains under slow stores has not been measured.

## Runs that are sent to a lost worker

`chaos --only pause:zone,isolate:zone --faults 8` with 5 sequencers, 6 stores, 3 gateways and 18 workers, on four
cores. Each row is one trial on a fresh seed, and gives the range over its eight faults.

| build | first commit after the fault | p99 of the smallest runs | shares that fell short |
| --- | ---: | ---: | ---: |
| before | 0.41 to 0.58 s | 2.3 to 2.5 s | 9, the worst at 70% |
| calls fail fast, and idle peers are probed | 0.43 to 0.56 s | 0.8 to 1.2 s | 6, the worst at 68% |

We had suspected the election, and were wrong. A gateway takes 0.4 s to see that a worker is silent, and a run that it
placed meanwhile waited 2.5 s for the connection to be given up. An idle gateway knew nothing of the zone's other workers,
so it could do that twice. That fits the 2.3 s and 5.0 s of an earlier trial, though we did not see the 5.0 s again.

Such a call now fails after a second, and one node's silence has every idle connection probed. The two were measured only
together. Giving the whole connection up sooner would send all of a worker's long runs to the leader at each stall.
Failing at 0.3 s would send many runs twice on a busy machine.

## How a worker reaches the leader, and when it is passed over

Up to 16 workers call the leader themselves. In a larger cluster, gateways relay those calls. Each worker has its own gateway,
chosen by a hash of their names, and uses another only while that one cannot reach the leader. A gateway stops placing runs on a
worker that has been silent for 0.3 to 1.3 s, the longer in a larger cluster. Runs that it had just placed there go elsewhere 0.7 s later.
