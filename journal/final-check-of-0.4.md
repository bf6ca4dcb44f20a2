# The final check of 0.4

Do the promises hold with the new features in the load, while nodes and zones fail? A checker that shares no code with the system recorded what
clients sent and got back, and executed each committed program again on a model. Two trials are clean, and one has an open failure.
Seeds 4104 and 4201 ran 3f3512eb, and the others 0a37ac5b.

The cluster had three zones, with 3 sequencers, 6 stores, 3 gateways and 3 workers on four cores. The load added refresh, auto-apply, `apply --repair`,
a required check, queued runs, campaigns, forks of snapshots, `--resume`, images, git, a joined worker, and both rotations.

| seed | load | runs | commits | faults | verdict |
| ---: | ---: | ---: | ---: | ---: | --- |
| 1 | 35 s | 1,701 | 1,388 | 9 | failed on mistakes 1 to 4 below |
| 4102 | 210 s | 5,216 | 4,187 | 16 | failed on two runs that look like mistakes 1 and 2. They were not traced |
| 4103 | 210 s | 4,925 | 3,972 | 14 | failed on mistake 5. The same record passes with that corrected |
| 4104 | 210 s | 4,645 | 3,679 | 14 | passed |
| 4201 | 210 s, with `retain 300` | 5,353 | 4,296 | 30 | **failed:** no output for 13 committed runs |

Those 13 were among the trial's first runs, and their output was fetched only at its end, long after `retain` had passed them. So the checker is probably wrong
to expect it. That was not confirmed, and their reads are unchecked. The final state equalled the model.

Zones were killed, paused, cut off and given empty disks, and every node was killed at once. The longest time with no commit was 13.3 s, while two of three sequencers were paused for 13 s.
The record of 4103 was forged in 40 ways, 16 of them about the new features, and the checker noticed each.

## The checker's own mistakes

1. Its agent took a refresh's comment for a diff. A file that was changed and changed back has only a comment.
2. It looked for a lost attempt's version only up to the receipt's `fork`. A run from a snapshot can go back to an older version in its last attempt.
3. It did not allow an `apply` to be `already_done` because another of its family had landed.
4. It expected a joined worker to be forgotten 30 s after its death, though the leader had changed meanwhile. It now counts from the last fault.
5. Its model put the first import one version late.

It also no longer asks for dense versions in `log`, which leaves out the queue's commits. Nobody else has reviewed these changes.

## What was not checked

Fair shares, power loss, full or old disks, backups, upgrades, stalled nodes, the refusal of old certificates, the sandbox's guards and the limits.
After the third pause of one zone within a minute, the cluster took 31 s to settle, where it usually took under 2. Commits went on, and the cause was not traced.
