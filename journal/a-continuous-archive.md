# A continuous archive

**Problem.** Losing a region lost everything since the last manual backup, which is 14 million commits an hour at 4,000 a second.
A backup also has no receipts and starts the numbers again, so an id that was sent again landed twice.

## What is copied

| option | result |
| --- | --- |
| backups that hold only what changed | still no receipts or numbers, and a restore goes through imports, which cannot give a file an old version |
| the sequencers' log | one cheap stream with exact settings. But it is trimmed 512 MiB behind, a few minutes at full rate, so each longer outage would cost a full base and a gap. It also carries secrets |
| **the stores' history, with its bodies** | lasts as long as `retain` allows, and has the hash chain, which a restore checks. It lacks inline bodies, which must be fetched |

A base is the pages that a store would copy from a peer. Rows are facts, so it needs no snapshot, only a second position by which all its rows were written.
So a restore is the code that already rebuilds a replica and applies the log, and shrunk receipts, images and the queue come back with no code of their own.
The cost: the number of shards cannot change, and a base is tied to the stores' format.

## How it is restored

Through a gateway, every replica would have to take a base at one point of a live log, including those that are down. Instead the restore writes the nodes' folders, and one rename installs them.
The new log begins at an index past the old one's. Had it begun at 1, a store that later lost its disk would have replayed it from nothing, and served an empty past.
The new history's id needs a commit, so the head is one more than the version restored. It is marked as the cluster's own, so `log` shows exactly the prefix.

## Two archivers

A lease or conditional writes would make safety depend on the bucket. Instead a name says what its object covers, and any two objects agree.
One wrong guess: that an archiver may skip every run that it has written at the head. A store may give a run from past the index that was asked for. If a restore then takes one
archiver's segment and the other's next, that run is in neither. So such a run is written twice, the second time under an index that covers it.

The last segment's loss leaves no gap to see, so an empty-handed restore would look whole. The name `confirmed/MARK` says how far one must get.

## A lost object

An archiver [went on confirming](bugs/archiver-confirms-past-a-lost-object.md) past a segment that was gone.

| option | verdict |
| --- | --- |
| read everything again and again | It would also find damage, but pays for the whole archive's transfer between regions each time. Not built |
| ask for each object | a call each, and a day has 86,400 segments. Not built |
| **list the names, beside the follower** | a call for each 1,000. The pause is 10 s and a second more for each 1,000 names, so about one call a second at most |

In SeaweedFS, a segment, a segment's part and a base's part were each deleted just after a look. Each was named 10.9 to 11.0 s later, and the archive was then restored. A long log was not timed.

A part's name is only in its segment. The archiver remembers its own, and reads each other segment once.
A loss must be seen twice running, since a pruning may take a base between two listings. While a listing fails, nothing is confirmed.

The remedy is a new base, which needs nothing that `retain` may have freed. The versions between the loss and that base stay lost to `--at`.
On a quiet cluster the new base has the old one's position, and would have resumed from notes that name the lost part. So a base checks its notes against a listing.

An object whose bytes change is still found only by a restore or a pruning, or by an archiver that reads it as above.

## Holding `retain`

A gateway's pin ends a minute after its reader, so a dead archiver would hold nothing. The hold is in the ledger's marks instead. The pins' own bound starts again with each leader,
so a silent archive also lapses by the clock. A clock that jumps can only cost a new base.

## The library

Go runs every linked package's initialiser at each start. Median CPU time of 300 starts, on a busy machine:

| linked | `--version` | a scripted agent | binary |
| --- | ---: | ---: | ---: |
| nothing | 13.35 ms | 5.92 ms | 83 MB |
| gocloud.dev/blob, which brings gRPC, OpenTelemetry and the search for credentials | 16.85 ms | 6.78 ms | 100 MB |
| **the AWS SDK's S3 client alone** | 13.80 ms | 6.21 ms | 92 MB |

Initialisers are 0.1 ms of what a scripted agent still pays. The price is that keys come only from the environment. Signing three calls by hand would cost less still, but would own the rules for endpoints and retries.

## Measured

Ten nodes, the load and the archiver shared three cores of a busy machine. `bench commit-path --scale 0.05 --concurrency 256` ran for 30 s and filled them, at about 1,500 commits a second.
Each gateway was killed in turn, and then the archiver for 2 s. A commit's lag is from its acknowledgement to the first confirmation that covers it.
The first figure leaves out the commits that were waiting while the archiver was dead, but not those that waited behind them.

| change | lag p99 | with the restart | catching up on an idle cluster |
| --- | ---: | ---: | ---: |
| a lookup and a receipt for each commit's inline bodies | 4.07 s | 6.09 s | |
| one call for each shard and window | 3.72 s | 5.75 s | 9,000 a second |
| four parts compressed and stored at once | 2.46 and 2.90 s | 5.16 and 6.36 s | 14,000 a second |
| the same, to SeaweedFS on those cores | 3.82 s | 5.62 s | |

One more trial confirmed nothing in its 25 s. Its SeaweedFS had just started, and the first base took about 15 s. SeaweedFS holds its first write back for its volume servers to join: an empty cluster was first confirmed after 13.7 s, and under a second prefix after 0.24 s. The archiver was killed before its log had caught up.
A commit of 6.6 KB costs about 80 µs in the archiver, 40 µs in a gateway and 80 µs in the stores.

In the last three trials the archiver was then killed for good, every node's disk was deleted, and the archive was restored, in 6 to 9 s for about 33,000 commits.
Each gave the version that `status` had last confirmed. The benchmark's checker, given the runs up to that version, found no violation, and `verify` passed.

## On 32 cores

Three trials of 30 s at e1c413fc archived to a folder, with the same kills. The lag at p99 was 2.1, 1.6 and 1.6 s apart from the restart, and 2.4 s with it. Every commit was confirmed.
They were offered 4,000 runs a second on a workspace of scale 0.01, and landed only 980 to 1,380, probably for its conflicts.

Three more at 0a5231bd, on 32 idle cores, ran `bench tidewater` inline at scale 0.25 and archived to a folder. They were offered 4,000 a second and landed about 3,750, while the gateways and the archiver were killed.

| lag p99 | first | second | third |
| --- | ---: | ---: | ---: |
| apart from the archiver's restart | 2.70 s | 2.55 s | 2.67 s |
| with it | 2.74 s | 3.13 s | 3.22 s |

No commit was left unconfirmed. That was before the archiver looked for lost objects.
