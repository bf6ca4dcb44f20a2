# Projects, large reverts and late mailboxes

## A project is judged as a whole

A run is protected across files by its tool's reads. `apply`, `revert` and imports have none, and an npm override merged with a
lock-only update in 1 of 233 generated merges. Reading the rule again showed a hole for runs too: Cargo.lock records no ranges,
so a narrowed range merged with an update that also edited the manifest.

| option | outcome |
| --- | --- |
| conflict whenever the other side changed any other file of the project | not built: a changed description could not be reverted after any update |
| conflict when both changed the project, and either change reaches past its file | kept: `merge.Separable` |

A requirement that the same commit's lockfile edit does not read is now a replacement. That one rule covers narrowed ranges and
manifests with no lockfile. With it, real tools accepted all 860 merges of 2,904 generated pairs, judged without any reads
(npm, pnpm, Yarn 1, Cargo, uv, pip, Go and Composer).

Members are found by listing the project's directories in both snapshots. For 10,000 directories that took an `apply` 4.7 s one
at a time, and takes 1.7 s at 32. Scanning the history would often be quicker, but would not name the unchanged manifests, whose
reads must be validated. Go has no members, and lists one directory.

Cargo's `links` is in neither file. A `-sys` suffix is only a habit (`ring` and `rayon-core` have `links`), so any two changes that
bring in crates conflict unless a check decides. That cost none of the real merges that git refuses, and 2 of the 47 that it does.

`policy suggest` offers checks in comments. A sandbox has no network by default, and a check that cannot run aborts every change to
its file, while a conflict only repeats one run.

## The real merges that doubts cost

21 merges that git refuses had merged before the doubts.

| cases | why | verdict |
| --- | --- | --- |
| 3 | one side made all of the other's changes | won back in `merge.Files`: the result is a file that the tool accepted |
| 5 in `go.mod`, 5 in `requirements.txt` | both sides add or upgrade | the file cannot tell |
| 2 in `requirements.txt` | one side only removes a pin | looked safe, and is not: pip takes a yanked release only if it is pinned, and the other side may have come to need it |
| 5 in Yarn 1 and `package-lock.json` 1 | a removal, and no record of the project's own needs | the file cannot tell |
| 1 in `pnpm-lock.yaml` | both sides cut paths to one package | the merged file could tell, but the sequencer compares names and parses nothing |

## A large revert reserves first

Stores publish chunks by the run's serial, so a chunk cannot be taken back, and a revert that logged one had a single attempt.
A serial for each attempt would have changed the log, the stores and `verify`, and the sixth attempt would still have had to reserve.
Keeping chunks across attempts would have failed on a file that merges. So the revert reserves what it depends on, and only then logs.
Whatever its own branch holds beyond one commit's limits is split at submission, after the checks, which therefore see all of it.

## A mailbox's first use

The gateway's scan for a new tenant's name sees only committed messages. Logging every first use would add a sync to each run that
sends. A program's first use of a name is told to the leader, which keeps it in memory, and the commit says it again, which holds after a failover.
