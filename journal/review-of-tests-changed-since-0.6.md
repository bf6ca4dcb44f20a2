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

## The fault scripts of 09990c31, the tests of 09f51df0, and the load model

Judged by a model that wrote none of the code. It read the diffs, and ran the 30 scripts that now wait at a gate or for a state on older releases.
Eighteen of them fail on one, and none passes where its predecessor failed. The other twelve end alike in both forms, which shows less.

| test | verdict |
| --- | --- |
| the scripts with gates or waits in place of sleeps | as strict. 09990c31 removed no script |
| `stalled-worker-misses-full-scratch` | the same assertion. The worker goes on once the check waits for its tracer, so the pause matters only to a build that polls |
| `import-lands-twice-after-gateway-loss`, `reads-kill-every-gateway` | as strict. The first still needs exactly one commit, and the second's 150 raw reads get all 15 MB |
| those of downloads, times and upgrades | stricter, or more cases |
| `TestPipIsWarmAgainAfterItsCacheWasRemoved` | replaced by `TestPipIsWarmAgainAfterItsCacheWasSpoilt`, which is stricter: the real pip, and four kinds of damage |
| `TestNoVariableLeadsTheStepToTheWorkspace` | `TestNoVariableLeadsGoToTheWorkspace` has its cases and more, but **asked only the rule, and not the guard.** A new test asks that |
| `TestTypedEditsMergeAlikeOnEveryRoute` | stricter: the leader may now forget the changes since a snapshot |
| the other tests that 09f51df0 changed | as strict, or more cases. `submit-exits-0-before-a-failed-check` must now pass |
| `quickReads()` | as strict: it is the model's earlier settings, with the same bounds. **But two of its tests fail with the new defaults,** a mount on a real network. In `TestReadersAndTheWritersOfTheirFilesBothGetTheirShares` the readers then get 27 to 30% of their share, and `first-test` of the coding agents misses a bound. Neither was tried on a cluster |
| `check-feels-its-mappings-being-watched:sigcont` | no race, and now `open`. It failed 40 of 40, ten on starved cores, and its control passes |
| `stuck-copies-block-every-repair:late` | still a `race`: it failed 2 of 4. Pausing both sources until a copy was caught failed 5 of 6, but 0 of 10 on starved cores, and was dropped. **Its control could not be set up,** and now passes |

## From 09f51df0 to b532cef1

Another model that wrote none of the code read these diffs. No test was removed without a successor, and all but these are as strict or stricter.

- The test of bytecode no longer compares with a cold step, since a warm checkout now shows the step's own times.
- The load model's coding agents have the same bounds, but the pace now scales their reads, so they are not like for like.
- The test of a stuck second placement is narrower, as the product is: only a silent or fenced worker's copy is watched.
- Two new tests were weak, and have been mended. One passed at 77% of a share, and is now an expected failure. The other had lost the spaces around an odd name.
