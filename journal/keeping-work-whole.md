# Keeping work whole

A conflict drops some of a branch's writes, and leaves their names owed. Twenty bugs came from two gaps: any lookup paid a debt, and nothing held the dropped writes.
The rule is now that a run lands or keeps all of its work, or was told of each part that is missing.

## Who may pay

Debts begin untold, and are untold again in each run from a snapshot. A lookup pays only after the report has gone to a repair command, to the caller of `submit`, or to an open branch's caller.
The kernel may have cached a lookup from before that, so telling makes it forget those paths.

Asking for a read of the content in place of a lookup was not built. The mount sends small files to the kernel along with the lookup, so the branch cannot tell the two apart.

## What is kept

| option | verdict |
| --- | --- |
| keep the branch as it was before the conflict | an agent that refreshed, worked for an hour and then failed would lose that hour. Not built |
| give each kept change a fork of its own | a restored cluster has no such versions, and `retain` would have to hold each. Not built |
| **keep the branch, and beside it each dropped write with both of its sides** | chosen |

An agent that has been told and then finishes has decided which writes still matter, so the copies go then. They are in memory, up to 256 MiB a branch. Past that, or if memory is short,
only the name is kept, which still stops `apply`. Kept changes that have any are in a format that 0.4 refuses to apply.

A run from a snapshot, and an open branch, also copy all of their changes at each conflict, since the branch may be lost with no rerun to follow. No inherited read stops a run early.
At first no read at all did, which left a doomed attempt running and failed `faults/store/snapshot-collected-before-second-attempt.sh`.

## Restored snapshots

A backup moves a snapshot to its own version as a refresh would, and leaves the result owed. A run from it is shown the dropped writes until it is told, so it sees the same work as before the backup.
Whatever it does to those files is dropped with them, or any edit would pass for the repair. Increments and sends stay for a refresh, and are dropped when a repair begins.

## The test

`TestARunLandsOrKeepsAllOfItsWork` takes two edits and a rename through 4,000 seeded stories of rivals, lookups, repairs, restarts, backups, applies and endings. Release 0.4 fails 1,050 of them.
