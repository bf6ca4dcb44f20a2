# Backing up queued runs and snapshots

A queued run is promised its receipt from the moment that it is stored. A backup left the queue out, so a restore lost runs that had been acknowledged.
It left snapshots out too, and a queued run may start from one. Only the chosen designs were built, apart from where this says otherwise.

## The queue

The queue is context values, so it can be read at the backup's version. But its saved outcomes trail the receipts by up to 5 s, and a backup has no receipts.
A plain copy would land those runs twice.

| option | why not |
| --- | --- |
| pause the queue and let its live runs end | runs last minutes, and a backup must not stop the work |
| have each queued run commit its own outcome | every run would pay a changed key at the leader, for something that happens once a day |
| put receipts in the backup | they name versions that the new cluster does not have, and there may be hundreds of millions |
| **ask about each run that the stored queue has as unended** | chosen. It is the scan that a scheduler makes when it takes over |

A run's end records the head at that moment. So "had ended at the backup's version" is exact, however long the backup takes.

A restore writes the values as the queue's own commits, which `revert` leaves alone. Each reads that the queue's root key is missing, and the last one sets it.
So gateways find the runs only once all are there, and a call that arrives late fails.

Secrets are not in a backup. A million runs would fail at once for lack of a key, so a tenant that had both secrets and a queue comes back paused.
Pausing every tenant would have made `restore` leave a cluster that refuses work.

## Snapshots

A snapshot's reads are true at an old version, and the new cluster has only the backup's.

| option | why not |
| --- | --- |
| restore the old files as earlier versions | `log` would show states that the workspace never had |
| keep only snapshots whose reads still hold | the stale ones have the most work in them |
| refresh each, and keep the result as not yet delivered | built first. It lets an open branch land at its second `commit`, without reading anything again |
| **move each to the backup's version, as a repair would** | chosen. A snapshot could already be taken in the middle of a repair, so the format has not changed |

The restore then points each read at the restored file. That found [a bug](bugs/repair-ignores-a-snapshots-debts.md) in repairs.

Snapshots have no index. Walking the history for them would take as long as `verify`, so a store lists its receipts by prefix.
A family that has landed is skipped after one lookup. That is most of them.

A queued run that was live starts again from nothing in the new cluster, while its snapshots are there too. In the first version both could land, since a family's name was random.
The name now follows from the id of the run that founds it. So a backup can tell that another member has landed.
At first the run rejoined its family only with its next snapshot, and one that took none landed a second time. A backup now notes the highest run of each campaign that had started, and the runs up to it are in their families from the start.
Each pays one lookup and one key. A list of ids would spare those that had not started, but would grow a header that is saved every few seconds.

The gateway is handed the code that moves a branch. Calling a worker would have kept the roles further apart, but a backup would then need a worker with room.

## Measured

Ten processes shared three busy cores. The cluster had a million queued runs, a campaign of 3,000 under way, and 207 snapshots, one of 100 MB.
`backup` took 6.6 s, with a gateway killed in the middle, and `restore` 5.9 s. A backup of the restored cluster, taken while it loaded its queues, took 14 s.
After a second restore each of the 3,000 had landed once. One snapshot was left out: it had moved a directory to which another run had added a file.
