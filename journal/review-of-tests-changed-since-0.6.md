# Review of the tests changed since 0.6

This covers 09990c31 to d6b3e884.

## Folders, git imports, merging, the mirror, archives, campaigns, pins and TypeScript

Judged by a model that wrote none of the change. It read the diffs, and ran the two tests that it mended.

| test | change | verdict |
| --- | --- | --- |
| `TestAnExportedFolderLandsOnlyItsOwnEdits` | replaced by `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged` | the same exact judge and more kinds of step, but **weaker in reach, and mended.** Copies and a second user keep ending the record. With seed 1 its imports landed 5 recorded edits and left 14 commits alone, where the old story had 8 and 31. The old name is back on the new model, with one user, no copies and `retain` from the start. It adds 5 and 28 |
| `unmarked-copy-is-known-by-content` | replaced by `folder-with-no-record-is-refused` | likeness was withdrawn, and the refusal must name the file and leave the head as it was. **It had lost the step with a restart, which is back** |
| `copied-export-undoes-later-commits`, `new-folder-is-taken-for-a-copy`, `TestAnExportsNoteCountsOnlyWhereItsFilesCameFrom` | a folder with no record is refused, and lands with `--overwrite` | as strict for the new rule. The first no longer stops early under `retain`, and the second accepts one outcome where it took two |
| the end-to-end tests' `put`, and set-ups in six test files and five scripts | they pass `--overwrite` | no assertion changed, and without it several would pass on the wrong refusal. **Weaker in reach, as the new rule requires:** they skip the comparison with a record. `folder-import-overwrites-the-winner` and `import-replaces-files-it-does-not-name` still race a plain import against a commit |
| `TestAFloodOfExportsForgetsOnlyItsTenantsOwn` | deleted | right: the cluster's list of exports is gone |
| `TestOnlyTheNotesOfFoldersThatHaveGoneArePruned` | new calls | as strict |
| `TestRandomImportsTellAnEqualChangeFromItsCopy` | a squashed review keeps git's message | weaker by the promise that was withdrawn, and by no more: a branch that only exists is no proof. A new story requires that conflict, and there are three more refusals |
| `import-takes-restored-runs-for-lost` | it no longer forgets an archive that the cluster does not know | as strict: no assertion changed |
| `archive-brings-everything-back` | it prints more when it fails | as strict |
| `late-cancel-kills-the-retry` | the quiet lane | the same assertions and limits. **It meets less crowding,** as do five other scripts that moved there, and the busy lane now runs two cases for every three cores |
| the tests of the mirror, merge rules, searches, pins and TypeScript | cases were added | stricter |

## Checks

Judged by a model that wrote none of the change.

| test | verdict |
| --- | --- |
| `rivals-are-checked-ahead` | **it no longer tests that a check's own writes land among rivals** |
| the others | as strict or stricter |

## Git and moves

Judged by a model that wrote none of the change.

| test | verdict |
| --- | --- |
| `TestSnapshotsOutliveARestore` | as strict, but one line no longer looks at `git status` |
| the test of work put aside | as strict, but it matches the place by a pattern |
| the others | as strict |

## Failover, storage and upgrades

Each was judged by a model that wrote none of the change.

| test | verdict |
| --- | --- |
| `train-survives-failover` | as strict, though it no longer happens to kill the leader after some runs have landed |
| `verify-since-keeps-up-under-retain` and its unit test | as strict. `verify --since` took 32 to 51 ms on 100,000 files, against 1.0 s for all |
| `ledger/lag_test.go` | as strict: it caught three planted faults |
| `faults/upgrades` and `e2e/upgrade_test.go`, moved to release 0.6 | as strict. What one deletion had lost is back as `old-worker-knows-no-batches` |
