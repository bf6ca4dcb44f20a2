# Machines and zones

## The problem

Placement looked at stores' names and loads, and never at their addresses. With nine stores on three hosts, some of 36
shards had all their replicas on one host. Losing that host lost 6 of 200 acknowledged files. A shard with only two
replicas there was at risk too: two are a majority, and a body is acknowledged once a majority has it.

## The design

Placement had three separate rules: for a new cluster, for which replica leaves, and for which store joins. Adding
machines and zones to each would have let them disagree, and the choices are not independent: which store may join
depends on which replica leaves.

Package `placement` has one ordering instead. A group of replicas has a *risk*: missing replicas, then draining ones,
shared machines, shared zones, and full disks. A move is a pair of stores, and is made if it lowers the risk, or keeps it
and evens the load. So moves end, since each lowers the risk or the sum of squared loads. The planner keeps no state. A
cluster that an older release placed badly is only a cluster with a risk above zero, and needs no migration.

## Choices

**What is a machine?** The host in a node's address. `/etc/machine-id` would see through two names for one machine. But
cloned images share it and containers lack it, and `init` must judge a layout before any node has run.

**May a repair put two replicas on one machine?** No. With two live replicas on two machines, each commit needs both, so
a second lost machine still loses nothing. A third replica beside one of them would let a commit rest on one machine.
The cost is that such a shard stalls if either store stops.

**May it put two in one zone?** Yes, once no other zone has a working store. Otherwise a three-zone cluster that lost a
zone would stall on every store's restart until the zone was rebuilt. The risk is the loss of a second zone, which would
also take the sequencers' majority. A store that is only busy copying, or briefly down, is waited for.

**A store with no zone** is taken to be in a zone of its own. If all such stores shared one zone, the first store to be
given a zone would attract every shard while the rest were still being restarted.

**A lone sequencer in a cluster of several machines** is a majority on one machine, and `init` refuses it like any
other. An even split, such as two and two, is allowed: it can stall but loses nothing, and groups pass through it as they grow.

## Figures

Copies made to mend a placement that ignored machines and zones, with four shards for each store
(`TestABlindPlacementIsMendedWithFewCopies`):

| stores | copies needed | made, with rebalancing |
| --- | ---: | ---: |
| 9 on 3 machines | 26 | 27 |
| 12 in 3 zones | 32 | 36 |
| 36 on 9 machines in 3 zones | 124 | 131 |

The leader plans once a second on its deciding thread, at a cost of shards times stores. At the limit of 1,024 shards,
with 360 stores, a plan takes 3 ms at rest and 43 ms when every shard has lost a replica. The first placement takes
0.3 s. These are from `BenchmarkNext` and `BenchmarkFirst` on a busy machine. The largest cluster so far had 80 shards.
