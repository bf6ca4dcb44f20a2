# Review of the tests changed since 0.5

Each verdict is that of a model that wrote none of the change.

## Held files and moves between workers

| test | change | verdict |
| --- | --- | --- |
| `TestRefresh`, keeping processes | it wants the old bytes through an old descriptor | as strict: the bytes and counts are exact, and it also wants the note |
| `TestOpenFilesFollowTypedChangesOfSize`, after a restart | its appender only writes, and a reader keeps the old size | as strict: an append still meets the kernel's size with no lookup before it |
| `TestHeldFilesThroughMoves` | four corrections after fresh seeds | each mends the story and not the judge. But it excused a split lock after a restart, and any read of a file that the agent had unlinked. Both hid bugs ([one](bugs/lock-splits-untold.md), [two](bugs/replaced-files-old-bytes-commit-untold.md)), and are judged now |
| `TestARunLandsOrKeepsAllOfItsWork` | its open branches move | stricter, with the same seeds and judge |
| `TestAMoveChangesNeitherWhatLandsNorWhatIsKept` | it stopped comparing rivals' diffs, and saves after each conflict on both sides | the first would have hidden a lost diff, so it now compares net lines, and 8,000 seeds pass. The second hides only the extra conflict that has its own expected failure |
| `apply-fails-on-an-old-worker` and `old-worker-lands-half-of-dropped-work` | deleted with the translation for 0.4 | weaker, since nothing else gave a new worker's dropped work to an old one. The second is back for 0.5, with the first's three cases |

## File times

| test | change | verdict |
| --- | --- | --- |
| `edit-moves-time-back`, `TestTheTimeChangesWithTheContent`, and `kept.log` in `TestOrdinaryProgramsWorkInTheMount` | a later nanosecond, where they wanted a later second | weaker by the promise that was withdrawn, and by no more. The script still has a first merged edit after a creation and after a chmod. Within an attempt, `move-keeps-a-files-second` and two Go tests want the second |
| `TestABranchOrdersItsFilesAsALocalFolderDoes` | in its model a chmod alone moves nothing | as strict, with the same seeds, and closer to a local folder |
| `TestASnapshotsScratchFilesMoveToThePresentWithItsWrites` | a second passes before it reads a stored time | as strict: no assertion changed |
| `TestQuickRewritesGetLaterTimesAndStayAtTheClock` | no lead | stricter: a time in the past must be followed by the clock's own |
| `TestWritersWithinASecondOfEachOtherGetDifferentTimes` | two of five cases remain | the other three called a function that is gone. Its case `stored` is now trivial, since the old time is past. Following one that is ahead is covered by the test above |
| `TestNoTwoWritesOnAWorkerShareATimeWhateverItsClockSays`, `BenchmarkIssue` | no future times; the benchmark went with their tree | as strict, and the pause is shorter |
| three tests of `View` | new signatures, and the furthest version is halved, since a version has two places | stricter: no commit may be ahead of the clock |
| `TestNoStaleOutputIsTakenForCurrent`, which is new | | too lenient: in a check its `make` rebuilt on equal times, which the real one does not, and it had no merge rule. Each hid a fault, and both are mended |

## Caches and failed sandboxes

| test | change | verdict |
| --- | --- | --- |
| `TestAFullCacheIsTrimmedForLaterCommandsOnly` | it enters `/cache` by name, and another tenant's cache holds pip's empty folders | as strict: the whole tree is compared |
| the fixture of `buildcache` | it emptied the new folder | no assertion changed, and it is as in 0.5 again |
| `failed-sandbox-spoils-its-volume:kill`, a minute of random kills | `TestASandboxThatFailsHarmsNoLaterOne` | as strict for volumes, since it kills init at chosen system calls. It missed the sandboxes of killed checks, spare volumes that fail and a launcher's lasting error. `idle_test.go` now has those |

## Nested work trees, ignore lists and equal imports

| test | change | verdict |
| --- | --- | --- |
| `TestGitCases` | its body became `runGitCase` | as strict: the same commands run |
| `excluded-file-lands-unseen`, `import-swallows-an-equal-addition`, `busy-trunk-loses-a-branchs-merge-base` | only their headers changed, and they are no longer expected to fail | stricter |

## Requests, and limits on checks

| test | change | verdict |
| --- | --- | --- |
| `TestAdviceForRunsThatOnlyRead` | replaced by `TestNoAdviceLetsAReaderLandOnAnOlderCopy` and `TestAdviceNamesAnOddFileExactly` | as strict: the advice that it required was wrong, and its check of escaping is kept |
| `TestABranchsFilesAreExactAndRecorded` | it left a path alone once a rival had changed it unseen | weaker, since nothing judged a first read there. It now requires one of the versions that the path has had, and goes on from that |
| the same | its log need only be text, and no longer short | as strict in effect, since the files are random bytes |
| `check-passes-out-of-processes-without-cgroups` | only its header | as strict |

## The layout of `faults/`, and CI

| test | change | verdict |
| --- | --- | --- |
| every case | grouped by the manual's pages | as strict: 951 cases before and after, with the same expected failures. Two shared a name, so one is now `archive-with-mixed-layers-is-refused` |
| `await`, `within`, `node_field` | one copy each | as strict: each wait that was allowed to fail became `within`. The limits are the old ones, now by the clock and not by a count of tries |
| `.ci/run` | stages side by side | as strict: the same commands, and a failure planted in each of 16 steps failed it |
| `faults/run` | two lanes | weaker: a case with a misspelt lane ran in neither, and CI passed. Every header is now checked before a lane is chosen. A planted fault, broken set-up, kill, failing variant and passing expected failure each fail it |
| seven end-to-end tests | run beside others, with more clusters at once | as strict: no assertion or limit changed |

## Releases before 0.5

| test | change | verdict |
| --- | --- | --- |
| twelve scripts, the case `old-program` and three end-to-end tests that mixed this version with 0.1, 0.3 or 0.4 | replaced by `older-releases-are-refused` | as strict for the new rule: it wants the refusal of each program and node that did the harm, for each of the three releases, and the data whole afterwards |
| `new-import-skips-check-at-old-gateway`, `TestAClientSendsNoRunThatAnOlderClusterWouldMisread` | deleted with the client's check | dropped with their promise. A new client at a whole cluster of 0.3 or earlier can be misread, and nothing tests that |
| `TestEveryFieldThatTheLastReleaseLacksWaitsForTheUpgrade` | deleted | weaker: it also caught the next new field of a run. `TestARunHasNoFieldThatTheLastReleaseLacks` now does |
| `default-reverts-imports-of-0.4`, `old-worker-commits-a-stale-total` | the cluster stops for the upgrade | as strict: the same data and assertions |
| the tests of upgrades and of stored data | the last release is 0.5 | stricter: 0.4 stays among those whose data must open |

## Admission

| test | change | verdict |
| --- | --- | --- |
| `sharemodel`, a wide commit | the load is drawn anew, seed 19 became an expected failure, and three seeds that pass took its place | weaker for that seed: with its old generator it now fails too, at 63%. It hides no regression that could be found. On equal loads, seeds 1 to 60 are short 3 times with the admission of 0.5 and with this one, on the same seeds, all among the 20 with wide commits. The README now names wide commits |
| `TestSharesHoldAfterAnOutage` | its own function | as strict: the same seed, flood and faults |
| `TestARunThatReservesAFewFilesIsAbortedOnlyForAShareThatIsLacking` | an abort where it wanted a kill | stricter: the holder must also land |
| three tests of `admission` | new calls and fields | as strict: no bound changed |
| the checker's order of versions | it excuses a version that `log` leaves out | as strict in effect: only the queue's are left out, and any effect in one would still differ from the final state |
| the judge's `Started` | no earlier than the run's acceptance | right by its definition. Demand still counts from the run's arrival |
| `noisy-tenant` | it gives the judge measured capacities | it could be more lenient. Typed commits gave 3,400 to 4,500 a second on three busy cores, and `commit-path` 666. So CPU is nearly always the fuller, and the first allowance can apply where commits are what lacks. One trial each of `commits` and `cpu`, with 201 saturated windows, had none short by the measured rate, by 666 or by the old guess |
| `overload-never-ends` | 20 s that bound a worker's backlog, for three minutes that judged the rate | it would have passed with no metric at all, and no longer does. It is weaker in that no test judges the rate after an overload: only `bench overload` gives that |

## Downloads, and cases that need other tools or kernels

| test | change | verdict |
| --- | --- | --- |
| `downloads-stay-warm` and the Go tests of pip's cache | pip's cases ask to share it | weaker for the default, which no longer keeps pip warm. `go` is stricter |
| `TestOnlyKnownCachesAreShared` | fewer variables may lead to the cache | stricter |
| Bazel's output and Poetry's environment | `state-named-by-path-is-shared` | it tries both tools' places, but runs neither tool |
| a tenant's limit on processes, and a missing cipher | `TestACommandHearsOfItsTenantsLimitOnProcesses`, `TestADiskThatCannotHoldAVolumeIsFoundAtTheStart` | they cover the causes, on whichever kernel runs them |

## Checks that run ahead

All of these tests are new since 0.5.

| test | change | verdict |
| --- | --- | --- |
| `hung-check-drops-out`, `rivals-are-checked-once` | their checks ask git, so none runs ahead | as strict for taking turns. Checks that do run ahead have the case `ahead` and two new scripts, which allow an extra check but no abort |
| `TestBurstsWasteFewChecksAndAlwaysEnd` | a new play, with and without checking ahead | the same bounds, and tighter ones ahead. They are judged on three seeds in each mode, where there were five |
| the simulation's train | three checks in four ask no history | those cannot judge the list of changed files, and the rest still do. A bad change now fails any check that sees it |
| `TestHeldFilesThroughMoves`, `TestTheLastReleaseIsShutOutOnceEveryNodeIsUpgraded` | more assertions | stricter |
