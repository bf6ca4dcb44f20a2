# A thousand workers

**The problem.** At 40,000 commits a second, each of 1,000 workers does 40. Nothing then gathers on a worker's connections,
and every message is a packet. On the test machines a node's tunnel was nearly full at about 24,000 packets a second.

With 12 stores in four groups, a `commit-path` run makes 4 lookups and 6.9 calls to stage. With 3 stores it makes 1 and 3. So four
times the stores each get 0.91 calls a commit in place of 1.33, and a cluster that is limited by packets gains only 1.5 times.

## What was found

| what | why it did not scale | now |
| --- | --- | --- |
| **Workers never used the relay** | They counted the workers in a configuration that leaves workers out. All called the leader, and no test had 17 | The leader says how many it left out |
| A worker kept the first gateway that answered | A gateway that came later got none | Each has its own, by a hash, and returns to it |
| Heartbeats carried every tenant both ways | 800,000 totals a second on the deciding thread | Only those that changed go up. A new leader asks for all |
| A sequencer decoded each batch for each store | 15% of the sequencers' CPU with 12 stores, and every store got every end | The cut reads the encoded batch, and drops ends that change nothing there |
| Each connection had a ticker, and a ping at each tick after any call | A quarter of the stores' packets | One ticker. A connection that owes no answer gets no ping |
| Workers connected to a store at their first read | With 39 one-core stores, the first load began 39,000 handshakes, and some stores fell 2.5 s behind | Each heartbeat connects to one more store |
| Every run went to another worker | 22 messages a commit at the stores | Bundles |

## Bundles

Runs that reach a worker together stay in step, so they share packets with no batching code in the worker or the store.
A busy gateway therefore sends up to 12 runs to one idle worker, and a server answers together the calls that came together.
Runs with sandboxes are not bundled: twelve of those would wait 100 ms for one core, and would drift apart anyway.

Two other ways were reasoned, and not built. Relaying lookups and bodies through gateways doubles the bytes and adds a round trip.
Having one store forward bodies to the others leaves about two messages to a packet between twelve stores.

## Result

    branchyard up --allow-inline --workers 1 --stores 12 --gateways 1
    GOMAXPROCS=1 branchyard up --workers 64
    branchyard bench commit-path --tenants 400 --concurrency 256 --duration 13s

Six cores of a machine with a load average of 115 to 175, alternately. Packets are TCP segments in and out, from `ss`.

| | commits/s | packets a commit: stores | workers | sequencers | gateway |
| --- | --- | --- | --- | --- | --- |
| f94efcc | 1,058, 1,320, 1,125 | 32.6, 29.1, 28.2 | 38.2, 34.0, 31.4 | 8.0, 7.0, 7.4 | 6.4, 5.3, 7.6 |
| 400c1cb | 1,497, 1,779, 1,669 | 11.8, 10.7, 11.4 | 13.4, 11.8, 13.0 | 3.1, 2.8, 2.9 | 6.3, 5.7, 6.0 |

Without bundles (88ce670) the stores had 25.9, in one run. At this rate a bundle is about half full. The bytes did not change: about
50 KB a commit at the stores, of which 18 are the three copies of the bodies and most of the rest are files that the worker lacks.

With the relay forced on for two workers, `chaos` found no violation in ten faults of gateways and leaders. Commits resumed
0.43 s after the leader was killed.

## A gateway's packets

Relayed calls took 8 ms through a quiet gateway, and 30 ms through one with 42,000 packets a second. Under `tidewater`, runs wait on
every connection from a gateway to a worker, so each was pinged ten times a second. A gateway now trusts a worker for 5 ms for each
worker in the cluster, up to a second. Below 20 workers nothing changes. Polls fall on a beat of 500 ms, where it was 125.

Packets a commit, in one run each of `tidewater --scale 0.1 --rate 530 --agents inline` with 100 workers and one gateway:

| | the gateway's, in all | on its connections to workers | on theirs to it |
| --- | ---: | ---: | ---: |
| before | 28.5 | 11.2 | 12.4 |
| with trust | 19.2 | 3.2 | 11.0 |
| and the slower beat | 19.2 | 3.8 | 9.8 |

## What was not gained

The default cluster is no faster: 4,148, 4,676 and 4,799 commits/s before on those cores, and 4,360, 4,429 and 5,040 after.
Three times PostgreSQL needs a third less CPU. In `perf`, no function of ours has 2% of the cores' time: copying has 4%, encryption 2.5%,
hashing 2%, allocation about 7%, and the kernel about 30%. We found no one mechanism whose removal seemed worth more than 3%.

The deciding thread took 29 µs a commit on the test machines at 10,000 a second, so it would be the limit at 35,000 to 45,000.
A small table of upper bounds in front of the validator's, to spare its cache misses, gave 48,300 to 55,000 commits/s in the ledger's
benchmark against 43,500 to 55,700 without. It was dropped before it was committed.

## A lost commit that the test caused

A fault trial cut the power of four sequencers, emptied the fifth's disk, and lost an acknowledged commit. The trial shut ext4 down
and then killed the process. In between, `fdatasync` can return 0 for bytes that are lost. A loop that only appends and syncs lost its
last synced write in 172 of 668 such shutdowns on loaded cores, and in none of 670 when it was killed first.
That this is what happened in the trial is an inference.
