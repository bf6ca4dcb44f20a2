# Losing a zone

## The question

With three zones at 60% load, commits should resume within 2 s of losing one, and 90% of the rate should be back within
15 s. Every lost run should start again, and repair should not crowd out commits.

## Method

`up --zones 3 --sequencers 5 --stores 6 --gateways 3 --workers 6`, and `bench` with a trace of 40 tenants on 200,000
files. A run reads two files, thinks for 4 s and writes two. At 20 s every node in the leader's zone got SIGKILL, or
SIGSTOP, which closes no connection. Offered 3,500 runs a second, the cluster landed about 2,300, so 1,300 to 1,500 is 60%.

All the processes shared four cores of a machine with a load average of 50 to 230. So the loss took away no CPU, and
repair competed with every role. Each row is one trial on a fresh seed, and the checker found no violation in any.

| build | fault | runs a second | shards | longest gap | 90% back | three replicas | rate in repair | worst median wait in repair |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| first | kill | 2,000 | 24 | 0.24 s | 12 s | 51 s | 42 to 77% for the last 20 s | 8.1 s |
| first | pause | 2,000 | 24 | 0.47 s | 6 s | 54 s | 37 to 76% for the last 20 s | 8.3 s |
| first | kill | 1,500 | 24 | 0.38 s | 5 s | 50 s | about 80% for 20 s | 3.5 s |
| one pass over staged rows | kill | 1,500 | 24 | 0.44 s | 6 s | 44 s | about 83% for 15 s | 2.3 s |
| the same | kill | 1,300 | 24 | 0.43 s | 5 s | 40 s | about 95% | 0.67 s |
| and the throttle | kill | 1,500 | 24 | 0.26 s | 5 s | 46 s | no second under 90% | 0.18 s |
| the same | kill | 1,300 | 24 | 0.44 s | 5 s | 47 s | one second at 84% | 0.19 s |
| the same | pause | 1,300 | 240 | 0.49 s | 5 s | 72 s | no second under 93% | 0.11 s |

We had expected the election and the workers' lease to be the problem. They were not: the rate dips only until new runs
have replaced the third that was lost. The damage came 30 s later, when repair began.

## Repair

**One pass over staged rows.** A quarter of a copying store's CPU went on two lookups for each missing piece, to see
whether it happened to be staged already. One iterator for each page does the same.

**The throttle.** A fixed limit in bytes is wrong on most hardware, and a fixed share of time slows the repair of an idle
cluster. Copies now rest by how far the latency of staging has risen since they began, at either end, which shows a
shortage of CPU or of disk alike. It cost 2 to 8 s of repair. The rest is bounded, so repair ends under any load.
A replica that rebuilds its own shard never rests. A load that stages nothing gives no signal, and is not protected.

A repair takes whichever store is free, and some are rebalanced afterwards: 24 shards took 25 to 39 copies, and 240 took 241.
With 240 small shards, the time is set by the four copies that a store makes at once and the syncs that end each.

## Runs that did not start again

- A detached run's request was only in the gateway that placed it, so a zone with both killed the run. That gateway now gives
  a copy to one in another zone. Placing detached runs outside the gateway's zone would cost no call, but loads zones
  unevenly when they have unequal numbers of gateways. The copy at first followed the answer and was made only once, which [still killed runs](bugs/second-copy-of-a-request.md).
- An orphan was killed after 15 s even while workers were turning it away for lack of room. It now waits for as long as a
  gateway offers it and some worker is up, to at most 10 minutes.

## With sandboxes

Two trials had sandboxed agents that think for 3 s, with `--slots 20`, so the loss took a third of the capacity.
No run was killed in either. The judge of shares was not told of the lost workers, and found 3 and 4 windows short.

| runs a second | fault | longest gap | afterwards |
| ---: | --- | ---: | --- |
| 80, above capacity | kill | 0.48 s | 99 runs started again, and 145 new ones were refused |
| 45 | pause | 0.51 s | about 80% of the rate for 17 s, and then 95% with a median wait of 4 s. 7 were refused |

The second misses the target. The remaining workers were full, so its load was nearer 70% than 60%, and the machine's load
average was 230. It needs repeating on separate machines.

Later trials point to the number of slots, and not to the machine. With 20 slots and 40 tenants, each tenant has one sandbox on
each worker, and the cluster landed about 80 runs a second. After the loss, 60% of that fills nine tenths of four sandboxes for each
tenant. So few reach that rate only once a queue has built up at each. Larger workers pool better. No run was killed in these:

| slots | runs a second | fault | longest gap | 90% back | worst median wait | refused | short shares |
| ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 20 | 48 | pause | 0.46 s | 15 s | 5.0 s | 7 | 12 |
| 60 | 72 | pause | 0.38 s | 3 s | 0.05 s | 0 | 0 |
| 80 | 96 | kill | 0.45 s | 4 s | 0.19 s | 0 | 0 |

The last two loads are 60% of the slots. The first is 120% of them, and fits only because tenants may overdraw.
[Runs that were sent to a lost worker](one-record-of-health.md#runs-that-are-sent-to-a-lost-worker) waited for longer than the gap.
