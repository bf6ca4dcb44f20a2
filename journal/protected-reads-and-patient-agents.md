# Protected reads and agents that wait

A slow attempt [holds what it has read](landing-any-mix.md), on the guess that it will soon end. That was tuned on traces in which every agent
ends by itself. Reading it beside the other features showed three cases in which the guess is wrong. None showed on a new cluster,
because the budget for parked commits allows no such hold until about 110 commits have landed.

| case | what happened | now |
| --- | --- | --- |
| an idle open branch | it held its reads after a second, and a writer was parked for as long as it stayed open | an open branch protects nothing |
| a second writer passed the hold | the branch failed at its next poll, so an open branch, or an agent that would repair, lost all of its work | work that is kept goes on at its snapshot, and is repaired |
| an agent polls for a file | the file's writer waits for the poller, which ends only at its time limit | the writer passes after a minute |

The first two were seen on a local cluster, and the third in a test of the ledger.

## How long a writer waits

The ledger's model, `tidewater` at scale 1 for five minutes, seeds 1 and 2:

| bound | added wait p99, all runs | p99, wide runs |
| --- | ---: | ---: |
| none | 18.7 and 17.9 s | 158 and 142 s |
| 30 s | 20.0 and 17.6 s | 202 and 207 s |
| **60 s** | 18.6 and 17.9 s | 158 and 142 s |

We did not find out why wide runs lose by the shorter bound. No agent in that trace thinks for over 60 s, so the table says nothing
about the minute's cost where many do.
