# What stays below the horizon

Under `retain`, a store still grew by 100 to 150 bytes a commit, for ever: receipts, one row for each deleted name, and every merged edit. A listing stepped over every name
that its directory had ever had.

**The invariant.** What a collection frees changes no read at or above the horizon, but for the version of a missing name and the details of a receipt. Validation
does not read stores, apart from a branch's comparison of old reads, which already ignored old removals. So each replica frees in its own time, and they audit alike.

## Measured

One store, `retain 1`, typed calls from 8 tenants with the client's random ids, and the size of `store/` 65 s after the last. The machine was busy. Each is one trial.

| bytes a commit, at 100,000 commits | before | after | what gains it |
| --- | --- | --- | --- |
| a put of one of 1,000 uneven keys | 96 | 40 | abridged receipts: 56 |
| a put of a new key, and a deletion | 144 | 40 | forgetting: 48 more |
| a 10-byte append to one of 4 merged files | 147 | 44 | folding: 47 more. The file's own bytes are the other 4 |

The gains include the compaction that follows a pass. An id of 20 random characters is about half of what is left, and a longer one costs more.

| keys deleted | bytes a commit | listing the 256 that are left, median | the store's CPU |
| --- | --- | --- | --- |
| 70,000 | 142, now 40 | 23 ms, now 1.2 | 3.5 s, now 4.6 |
| 700,000 | 154, now 37 | 93 ms, now 1.4 | 56 s, now 61 |

The first listing of a directory of one file took 89 ms after 100,000 deletions and 310 ms after a million. It now takes 2.8 and 2.5 ms. But freeing that million took 100 s on crowded cores,
and a first listing in the middle of it took 4 s, which we put down to Pebble's deletions.

It was a seek for each name that was not yet freed, past its one older row. A listing now steps once before it seeks. With 400,000 deleted names, in a store in memory, the first listing's CPU time fell
from 3.5 s to 0.24, and the slowest during the pass from 1.1 s to 0.16. The first figures are of two trials, and the second of one.

## Receipts

| option | why not |
| --- | --- |
| A filter, or a hash of the id | A repeat must be told its outcome and version, and a false match would refuse a new run |
| A packed row in a new table | Every reader and the copy would need to know of it. Not built |
| **The same message with most fields cleared** | chosen. Compression takes care of the repeated words |

The summary is cut to what gives the run's kind. Times go, as they do not compress. The fork is counted back from the head, so it takes a byte or two.

## Deleted names

Two things needed those rows. A folder is dated by its last removal, so a directory that exists keeps its newest, and [a stand-in](bugs/retain-hides-a-removal-from-make.md) for a tenant that cannot see that name.
And a rebuild only added rows, so a replica that missed a deletion would bring the file back.

| option for the rebuild | why not |
| --- | --- |
| Drop the shard and copy it afresh | It drops staged bodies that may count toward a majority |
| Delete what each page lacks | A rebuild may be given up, and the log then needs those rows |
| Write a deletion just above the old row | Written first, and thrown away. Its version is a guess, and a third replica that copied it would serve that |
| **Delete the old rows at the end, in one batch with the position** | chosen. It holds one key in memory for each such name |

## Merged edits

A fold is the file's content at the horizon. In a table of its own, a copy could take the edits from a peer that had folded and the table from one that had not. So a fold lies among
its name's rows, and a peer that is asked for edits that it has folded steps back to the fold. The entry keeps its base version and count of edits, on which merging and the workers' caches rest,
and so the body stays too.

## Compaction

We first compacted each shard after its pass. Shards share files, so a small store was written twelve times over: it used 1.7 to 2.1 times the CPU of before, and left 45 to 54 bytes. Now all are
compacted at once, when as much has been deleted as is held, or a sixteenth of that once it is quiet. Past 4 GiB that is left to Pebble, which we have not measured.

## An age

The leader could keep a list of times and versions, but it would be coarse, and know nothing from before the upgrade. The history has each commit's time, so stores search that, and the leader checks what they
name by its own clock. That [freed too much under a wrong clock](bugs/wrong-clock-frees-history.md), even when it served only for the versions from before the age was set. So the leader keeps that list after all, and the search is gone.

## Warnings

A trend looks at stretches from 40 s to an hour, takes the pace of each one's slower half, and trusts it for 168 times its length. So one large import warns of nothing, and a flood warns within a minute.
A sequencer's log is bounded, so its disk has no forecast.

## Tests

`TestNoReadCanTellWhatWasFreed` compares three replicas, which collect, lose power and copy from each other, with one that frees nothing. It passed 300 seeds, of which CI runs two (`-freeing-seeds`). Within eight it fails without the burial, the step back to a fold,
or the newest removal. It missed two races. Those, the burial and the step back have tests of their own. `bench` under `retain` found that our own change to its checker was wrong.

## Applies

3,000 shell runs that each wrote one of 200 files, on one store, and the size of its tables 65 s after `retain 1`. Each is one trial.

| how they landed | bytes a commit |
| --- | --- |
| by themselves | 42 |
| `--auto-apply` | 74, now 41 |
| a dry run, and then `apply` | 142 |

We had blamed markers, but an automatic apply writes none. It left the receipt of the snapshot that it takes for a restart. Nobody has that id, so the row now goes.

A dry run and its `apply` miss the 60 bytes, and would without the marker: they are two ids, and the second's kind names the first. So the markers of `apply` and `revert` stay.
A store that dropped them would drop live keys, which the audit compares and a release of 0.5 still reports. Each import in chunks also leaves a row in every shard.

## What a tester tried

A model that wrote none of this ran a cluster under `retain --age 60s`, with an idle spell longer than that and the loss of its leader. Versions just under the age stayed readable. So did the output, kept changes and snapshots of runs that had begun over a minute earlier, or ended on an old head. Older versions were freed, and a backup was restored.
