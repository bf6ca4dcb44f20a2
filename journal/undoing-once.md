# Applying and reverting once

**The problem.** Two `apply`s of one dry run added to a counter twice. Two `revert`s subtracted twice, and took another run's equal line out of a log.
Only files with no rule were safe, by accident.

| where to record that it was done | why not |
| --- | --- |
| a run id made from the source's | An `apply` that failed its check would use the id up, and a caller could not choose one |
| a search of later receipts | Costs more with age, is lost to `retain`, and two that race both find nothing |
| a table in the sequencer | Grows for ever in every voter's memory, and changes the snapshot's format |
| a hidden context key, read and written in the same commit | chosen |

The marker needs nothing new of validation, reservations, the stores or `verify`. Reverting a revert undoes its marker like any other key, so the original
can be reverted again. Kept changes carry their markers, so an `apply` that failed its check cannot land its source a second time. A backup leaves
markers out, as it does the receipts that they are about. Commits that eb55a06 applied or reverted have none.

## Size

`revert` read each file three times, whole, through branches that had the tenant's read quota. 30,000 new files passed the quota, and
one file of 650 MiB got a 2 GiB worker killed. A restored file is now a reference to the old snapshot, and is compared and staged in pieces. That
worker peaks at 266 MiB.

An import can be larger than any one commit. Raising the limit for reverts would put it all in one Raft entry, and a kilobyte or so for each path in the worker.
So once the revert's branch is half full, files that need no merge go into chunks, each made on a branch that is then dropped. With 300,000 small files, at a load average
near 80, undoing the import took 21 s and undoing that 29 s. The worker peaked at 750 MiB, caches included.

Chunks cannot be taken back, so such a revert has one attempt, like the import. Nor can a check see them, so a revert with a check stays within one commit's limits.
