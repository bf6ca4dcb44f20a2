# File times without waiting

*The lead on the clock, and the later second that it gave, have [since gone](outputs-and-sources.md#no-time-ahead-of-the-clock).*

## The problem

Release 0.3 tried to give three things with one stored number: other content has another time, a rewrite of the same size has another
whole second, and a later write is newer. A quick rewrite went to the next second, so its commit slept until that had come, and the
leader stamped again whatever had been written before the last "build".

Twenty increments of one file took 20 s. Runs that did not sleep left files in the future, and `make` kept them. A rename kept its time,
so Go's test cache took one file for another.

## What tools do with a time

| tool | compares | needs |
| --- | --- | --- |
| Go's test cache and package index, git | size and time, with a record | another nanosecond |
| Python's bytecode, `rsync`, `tar -u` | size and whole seconds, with a record | another second |
| `make`, `ninja`, `cargo` | one file's time with another's | the order of changes |

No stored number can serve all three. A file that is rewritten 200 times a second needs 200 seconds each second, and the order then
drags every later write along.

## Options

| option | why not |
| --- | --- |
| a second for each version | On paper: 64 bits of nanoseconds last 3 days at 40,000 commits a second. Counted from 1970, every source is older than any output in `/cache` |
| the worker's clock at the commit, and nothing else | On paper: it gives up the whole second, and a parked commit or a slow clock still puts a source before an older output |
| the leader's clock | It keeps times in the ledger, and that clock can jump back too |
| **store the identity, and show the order** | chosen |

## The design

A commit's files are stored with the worker's clock, 2 ns apart in the order of their writes. That is moved past the files that
they replace, and into the next second at the same size, up to a minute ahead. Nobody waits, and the leader copies the number.

The order comes from versions. A branch remembers the times that it has shown for each version, in a B-tree, and moves a file's time only
if it contradicts one of them. It leaves 10 µs for each version in between, so a file that is looked at later always finds room. Halving the
gap instead would use up a millisecond in twenty files. [An earlier note](bugs/make-commits-stale-output.md) rejected showing a file with
an earlier time, because the mount cannot tell an output from a source. It need not: it has only to keep both in the order of their commits.

After a repair, a file that the agent had only read counts as just written, so that what was built from it is built again. One whose write
was dropped stays older than the agent's other writes, so that it is built again too.

## Keeping writers apart

At first, a time that was moved forward kept the clock's last five digits. Two writers that followed the same time then got the same one once in 100,000.

| option | why not |
| --- | --- |
| the run's serial in the nanoseconds | On paper: a run writes a path many times, and a write that must follow within a millisecond has no room for a serial |
| the version | On paper: a branch's writes have none yet. For merged edits a store could add a nanosecond, but replicas of two releases would then differ |
| a table on each worker of the times that it has given out | Rejected on paper, since it grows with every write. That was wrong: see the next section |
| whole seconds everywhere | On paper: a busy file would never come back to the clock, and each writer with a slow clock would add a second. A write just after a commit would be in the future |
| **whole seconds for a rewrite of the same size, and for a branch's write that must follow a time over 10 ms ahead** | chosen |

Whole seconds keep all nine digits. The price is that such a file is up to a second further ahead. `TestWritersWithinASecondOfEachOtherGetDifferentTimes`
gives 10,000 writers clocks that agree in their last five digits. Before, the second one already got the first one's time. Now all differ.

## By construction

Two branches that wrote within 10 ms of a file's time still met once in 100,000, and with a coarse clock far more often. Two things end that.

- **A worker issues each write's time once.** Past times need no table, only a floor. A B-tree holds those still in the future, and empties as the
  clock passes them. That takes 22 ns a write, or 234 ns with 100,000 in the tree. It is bounded at a million, and lost when the worker restarts.
- **Writes are odd, and stored times even.** So a write never meets a commit's time, whichever worker made that. Times that 0.3 stored may be odd.

A test gives 20 branches a clock that ticks in milliseconds and goes back. All 20,000 writes differ.

## What is left to chance

| two contents at one path | equal once in |
| --- | --- |
| edits that merge, or a file that is deleted and made again, with clocks within a second of each other | 500 million |
| edits that merge into a file which is in the future, at another size or a minute ahead | 50,000 |
| a time that a view has moved, and another that lies within D of it | about D in nanoseconds, halved |

The first two could be closed by a leader that knows each file's last time. That puts times back in the ledger, and for deleted paths too.
A store could add 2 ns to a merged edit, but replicas of two releases would then differ during an upgrade.
The last is the price of showing the order: ruling it out needs every time that the worker has shown for a path, for as long as a cache may remember one.

## Figures

`bench tidewater --agents mount --scale 0.01 --duration 30s`, on four cores of a busy machine, 0.3 and this change in turn.

| | 0.3 | now |
| --- | --- | --- |
| commit p99, seed 4101 | 197 ms | 33 ms |
| commit p99, seed 4102 | 612 ms | 8.5 ms |
| twenty increments, with starting the cluster | 21 s | 1 s |

The second build had other changes too. None of them was meant to affect the time of a commit.

## What it does not give

- The whole second is shared by two branches that write at once, by edits that merge at once, and by rewrites of a file that is a minute ahead.
  So it is by a file that was moved for the order's sake. 0.3 had no limit of a minute for whole files, and could put one years ahead.
- Two agents that keep `make`'s outputs in one folder of `/cache` get each other's, as two checkouts would. [Checks do not](caches-for-checks.md).
