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
| `new-import-skips-check-at-old-gateway`, `TestAClientSendsNoRunThatAnOlderClusterWouldMisread` | deleted with the client's check | weaker: at a cluster of 0.3, a run then landed without its check, and an import without its rule's. The client's check is back, and `old-cluster-misreads-a-new-client` has both stories, for 0.3 and 0.1 |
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
| `downloads-stay-warm` and the Go tests of pip's cache | pip's cases ask to share it | weaker for the default, which no longer kept pip warm. It does again, and the cases ask for nothing. `go` is stricter |
| `TestOnlyKnownCachesAreShared` | fewer variables may lead to the cache | stricter |
| Bazel's output and Poetry's environment | `state-named-by-path-is-shared` | it tries both tools' places, but runs neither tool |
| a tenant's limit on processes, and a missing cipher | `TestACommandHearsOfItsTenantsLimitOnProcesses`, `TestADiskThatCannotHoldAVolumeIsFoundAtTheStart` | they cover the causes, on whichever kernel runs them. The first was weaker than its script, since it set the tenant's limit by hand and ran no check. `check-passes-at-its-tenants-process-limit` has the whole story again |

## Checks that run ahead

All of these tests are new since 0.5.

| test | change | verdict |
| --- | --- | --- |
| `hung-check-drops-out`, `rivals-are-checked-once` | their checks ask git, so none runs ahead | as strict for taking turns. Checks that do run ahead have the case `ahead` and two new scripts, which allow an extra check but no abort |
| `TestBurstsWasteFewChecksAndAlwaysEnd` | a new play, with and without checking ahead | the same bounds, and tighter ones ahead. They are judged on three seeds in each mode, where there were five |
| the simulation's train | three checks in four ask no history | those cannot judge the list of changed files, and the rest still do. A bad change now fails any check that sees it |
| `TestHeldFilesThroughMoves`, `TestTheLastReleaseIsShutOutOnceEveryNodeIsUpgraded` | more assertions | stricter |

## The quiet lane, and three small fixes

| test | change | verdict |
| --- | --- | --- |
| the train's eight scripts, and `rerun-starts-on-an-old-version` | one line of header each, for the quiet lane | as strict in what they assert: no limit, workload or judge changed, and both lanes fail CI. They meet less crowding, so the train under load is left to the simulation |
| `TestChaosFindsNoViolation` with `-race-nodes` | it runs beside the quiet lane | the same faults and judge, and `-skip` and `-run` share one pattern, so no test falls between them. But its conditions are easier, and it was moved after it had failed, with 13 short shares. That is no fix, and the README still lists shares around a fault. Its pass without the detector in the nodes still runs on the crowded machine |
| `faults/run` | a session for each case | as strict: `setsid --wait` passes on the exit status, and the time limit is the same |
| each command's meter, the order of the ledger's fields, and the name of a partial file | no test changed | nothing was loosened: the code was made to fit the tests of size, of imports and of races |

## Copies of exports, and trees under /tmp

| test | change | verdict |
| --- | --- | --- |
| the end-to-end tests' `put` | it passed `--overwrite` | weaker: it hid that scripts written for 0.5 broke, and kept every test that uses it from meeting the guess. The product is fixed, and `put` is as in 0.5 |
| `TestEveryFieldSurvivesSaving` | `session.outside` is the process's own | right: the edits are judged before the seal, and a moved branch brings its `/tmp`. No test showed that, and `edit-in-tmp-is-lost-in-a-move` now does |
| `stash-reads-untouched-files` | a new case, `reset`, which is expected to fail | as strict: the old case runs the same commands |

## Folders' dates, pip's hashes and the tracer

| test | change | verdict |
| --- | --- | --- |
| `TestNoStaleOutputIsTakenForCurrent` | its `make` looks at its makefile, and at each target afterwards | weaker: each new look drew a pause, so the seven seeds that had shown faults played other stories. Those looks now draw nothing there. Half of its bumps now also build in the same `make` |
| `TestEveryFieldOfABranchIsCarriedOrNamed` | two more fields are not carried | right: one holds the ids of processes that do not move, and the other is read again from the stores |
| `folder-target-is-never-rebuilt` | an imported makefile, more cases, and `make -q` | stricter |
| `downloads-stay-warm` | default settings, and a purge of all `/cache` | stricter |
| the Go tests of pip's cache | the real pip, in place of files under `/run/pip` | stricter for downloads: every shared file must be named by its hash. They build no wheel, but `state-named-by-path-is-shared` tries that folder |
| `TestOnlyKnownCachesAreShared` | one more variable may lead to the cache | right for content, but a link there led downloads away. That now has a test |
| `TestAFullCacheIsTrimmedForLaterCommandsOnly`, `testRenewal` | nothing of `/run/pip` is expected or changed | as strict: that folder is gone |
| `stalled-worker-misses-full-scratch` | the pause also ends at a tracing stop | as strict: a check that does not stop for a write still fills and frees during the pause. It tried only `write`, so `full-scratch-is-met-by-any-call` has the other calls |

## Mending, batches, and more of times and copies

| test | change | verdict |
| --- | --- | --- |
| `TestOpenBranchOfATenant`, `TestNoCacheChangesAChecksVerdict` | the first `commit` exits 6, and the second has the old assertions | slightly weaker: any exit 6 with no stale path passed, so a restart could have stood for the first verdict. Both now want a failed check there |
| `TestScratchOutlastsACheckOrIsNamed` | it commits through the library | as strict: that call still ends the sandbox, and wants the same stale path. `TestAFailedCheckGoesBack` has the command's sandbox, which lasts |
| `TestEveryFieldSurvivesSaving` | the counts of mending and spending are carried. The waiter and `checkLost` are not | right: a moved branch commits again, and a lost `checkLost` costs one abort at most. `mayHaveRedone`, added by this reviewer, is set only while a repair command runs or the run ends |
| the simulation's tools | they spoil and mend drafts, and a failing check writes a file | stricter. One in four of those that submit still takes the old call |
| the simulation's `judgeTool` | a passenger is judged by its batch's first run | as strict: that run's check must have seen the tree of `checked_version`, each passenger must still equal its run alone, and the log's audit wants the batch whole |
| `TestKnownAHungCheckThatTriesNewNamesKeepsItsTurn` | now a plain test | stricter: it wants the turn kept for 100 s and lost then, where an hour would have done |
| `TestBurstsWasteFewChecksAndAlwaysEnd` | 15 seeds for 9 | stricter: the first nine draw as before, with the same bounds |
| `checkOutOn`, in the tests of `seen` | it builds the branch with `WithOthers` | as strict, and it is the product's own way |
| `TestNoStaleOutputIsTakenForCurrent`, `TestEveryFieldOfABranchIsCarriedOrNamed` | half of the bumps also build; a field's new name | stricter: only the newer makefiles bump, so the old seeds play the same stories. The field still holds only ids of processes |
| `unmarked-copy-is-known-by-content` | `only` must be refused, and `late` is new | stricter: the edit that landed over a commit no longer may, and `late` has the old assertions. Moving `restored` last changed no assertion |

## Catching up, budgets, listings and held commits

| test | change | verdict |
| --- | --- | --- |
| `TestAFollowerParsesTheLogOnceForAllStoresThatCatchUp` | no longer an expected failure | stricter: one parse for each entry, where two would have done |
| `TestProtectedReadsParkCommitsOnlyWithinTheBudget`, and `busy` | 600 commits for 300 | as strict: the share was halved, so the budget is the same and no assertion changed |
| `TestTheAttemptBeforeAReservationMustFinishAndIsProtectedOnceTheBudgetIsSpent` | a writer passes a fourth attempt until the whole budget is spent | as strict for the new rule: it pins both sides, and keeps the old assertion for the far one |
| `TestTheBudgetFindsTheSlowAttemptsAndStopsAtItsShare` | both bounds halved | as strict: they are as far from the new share as they were from the old |
| `TestAListingFromMemoryIsTheOneInTheRows` | its reference asks for a page | as strict, and needed: `List` answers any page from the rows, where it would now have compared memory with memory |
| `TestAChangeLogSaysWhenItHasDroppedPartOfAVersion` | an argument's type | the same |
| `TestWhatIsNeverHeld`, `slowRuns`, `submitAll` | a rival lands now and then, and submissions under a backlog carry a wait | stricter by three assertions, but the harness gives a wait only under a backlog, so none showed that a run which waited is not held once the backlog has gone. It now has that case, which fails without the rule |
| the load model and the simulation | they pass a run's wait | as strict: no judge changed, and without it they would hold nothing |

## Refusals beside 0.3, the scrub, and the train's failover

| test | change | verdict |
| --- | --- | --- |
| `TestCredentialsChangeOnlyOnceEveryNodeIsUpgraded` | deleted | nearly as strict: `older-releases-are-refused` wants the same refusal at 0.3, and the mixed clusters can no longer form. Its last step, a request with the new token, is explicit there again |
| `TestNoRunStartsFromASnapshotOnAnOlderWorker` | deleted | as strict: its new gateway is now kept out of the old cluster, which is tested. `old-cluster-misreads-a-new-client` has the snapshot, the check and the queue, and wants nothing landed |
| `TestNothingRunsBesideANodeThatIsTooOld` | deleted | as strict: a new gateway and store must be kept out, and the case `unfinished` wants snapshots to work and no run on the old worker. No test starts a new worker in an old cluster |
| `chaos`, after `damage` | it waits for the store's scrub before `verify` | as strict for what is promised: `verify` runs once, any finding counts, and a store that never scrubs now fails the trial. The count rises only after a whole pass that read the bodies. A store that exits meanwhile is started again unreported, as the fault allows |
| `train-survives-failover` | it waits for any waiter, and kills the worker of the last in line | as strict: each kill still needs a run that waits, and the runs, times and verdicts are the same |

## A revert's message

| test | change | verdict |
| --- | --- | --- |
| `import-lands-twice-after-gateway-loss` | it counts only log lines that end with the import's whole subject | as strict: a second import has the same subject and counts, and only the revert, which now quotes it, does not. The count must still be exactly 1, so a pattern that matches nothing fails. The check of the file is unchanged |

## Abridged receipts

| test | change | verdict |
| --- | --- | --- |
| `bench`'s second asking for receipts | an abridged one is compared on what is left | weaker in two ways, both mended. It took another tenant's receipt, and it took an abridged one of any age once `retain` was set. The tenant now counts, and the run must lie below the versions that are kept. Under an age it knows only their least number |
| the simulation's `unabridged` | it compares an abridged receipt with the log's, and then judges the log's | as strict about when, since it knows the horizon. It left out three fields that stay: the tenant of an operator's run, `never_started` and `bookkeeping`. It now has them |
| `TestOutputAndKeptChangesCountUntilRetainFreesThem` | it wants the abridged form | as strict: it compares the whole message with the first receipt's fields, and only the detail's wording is free |

## Exit 7, cut echoes, stand-ins and the model of shares

These were judged from their diffs, and not run again.

| test | change | verdict |
| --- | --- | --- |
| `loop-with-a-new-command-works-twice` | its loop went round after any failure, and now only after exit 6. It left the expected failures | **weaker: the old loop still lands its work twice.** That loop is back as `loop-on-any-failure-works-twice`, then an [expected failure](bugs/loop-on-any-failure-works-twice.md) that passed under 0.5. What remained was stricter, by the exit code and `submit`. Mending has since become opt-in, and the old loop is restored |
| `old-repair-does-its-work-twice` | its loop stops at 7, and one more commit ends the run. A repeated command lands with no flag | as strict for repairs and for the manual's loop, with the same `kept_once`. **Weaker for open branches:** it wanted one that repeats a command to be turned back, and that guard is gone. Mending has since become opt-in, and its loop now goes round after any failure and must end the run |
| `failed-check-beside-0.5`, `TestAFailedCheckGoesBack`, `TestRivalsMendTheirWorkInOneTrain`, `TestNoCacheChangesAChecksVerdict`, `TestOpenBranchOfATenant` | 7 for 6 | as strict: the code is exact. `failsACheck` wants all that any of its three callers did |
| `TestARunThatCannotFollowAnotherIsLeftOutOfItsBatch` | it lost the case of a search | as strict for the new rule. The ledger must refuse a passenger whose search was not followed or is misreported, and `searchers-share-a-check` lets only one of two rivals find nothing |
| `go-by-package-misses-what-is-left` | `queue` and `goroot` joined the main case | stricter: every old line is there unchanged, those two must now pass, and five verdicts are new |
| `TestEveryEchoIsMaskedAndTheRestIsKept` | only starts shorter than the head must be kept, and longer ones must be masked | stricter about leaks. It takes the head's length from the code under test, but `TestAMaskDoesNotDependOnPiecesOrOnWhatComesBefore` bounds that by fixed letters |
| `reads-kill-every-gateway` | it calls `Read` itself | as strict: that is the body of Python's old `read`. It does not load the stream that Python now uses |
| `TestDeletedNamesAndMergedEditsGoOnceUpgraded` | 14 rows for 12, and three names for two | as strict: one stand-in for each of two folders, against over 2,500 rows before the pass. The stand-in's version must be the newest removal's |
| `TestAWorkerThatWasGivenUpCommitsNothingOldAndServesAgain` | its deferred `SIGCONT` may fail | as strict: that only cleans up, and the two signals that the test needs must still arrive |
| the tests of `sharemodel` | they run without the race detector, in the simulation's stage | as strict: the model starts no goroutine, and no assertion changed. `TestALoneTenantGetsTheCapacity` only moved. `go test -race` alone now leaves the others out |
| the tests of `admission` | two are new | no old one changed |
| `TestAStoresClockNeitherHastensNorStopsAging`, `TestTheHistoryIsDated` | deleted | as strict: stores no longer date versions, and the code is gone |
| `TestNoWrongClockFreesAVersionEarly` | its faults lose the stores' part, and a leader that is behind replaces a backdated commit | as strict, with the same two horizons. `TestVersionsFromBeforeAnAgeWasSetAgeFromThen` has commits that look a year old |
| `TestAgingGoesOnAcrossFailoversAndThenLeavesTheLogIdle` | nothing is freed just after the age is set | as strict for the new rule: the horizon is exact, and the later assertions are unchanged |

## Gates, mending on request, and lost objects

A script that passes on every release shows nothing by still doing so. Those were run on the commit before their fix.

| test | change | verdict |
| --- | --- | --- |
| 29 scripts that slept through a window | they wait at `lib/gate.sh`, or for a condition | as strict: no assertion changed, and each still reports its own fault. 20 do so on a release, and 9 on the commit before their fix |
| `train-survives-failover`, `rivals-are-checked-ahead` | the first check is held | as strict, by their diffs: each kill still meets a run that waits, and two of three must still be checked ahead. Slightly weaker in reach: the leader can no longer die by chance during a landing, which is left to the simulation |
| `check-is-woken-by-an-ignored-signal` | the child exits once its parent waits | as strict: it still fails as a check, and passes as an agent |
| `hot-file-waits-for-the-clock` | the quiet lane | the same limit and load, with less crowding |
| `descriptor-reaches-later-run`, `adding-stores-frees-nothing`, `faults/capped` | a longer wait in the set-up; a random name | as strict: nothing that is judged changed |
| `verify-since-keeps-up-under-retain` | it retains 5, and a test with a fake clock has the 10 s hold | as strict in three parts. With no hold, the new test fails. With no pin in the gateway's heartbeat, `retain-cuts-a-file-being-read` does, though `backup-under-retain` does not. The script no longer excuses a version that has gone |
| `archiver-confirms-past-a-lost-object` | it wants a new base and the object's name | stricter, and it fails before the fix. It allows 90 s for 12, and `auditor_test.go` has the pause |
| `loop-on-any-failure-works-twice`, `loop-with-a-new-command-works-twice`, `old-repair-does-its-work-twice`, `mirror-keeps-converted-line-endings` | the old loops are back, and nothing is expected to fail | stricter: all four fail before their fixes |
| the other tests of mending and of waiters | they pass `--mend` | as strict: each still takes the path that it took, and cases without the flag are new. Older scripts that commit under a check take the path of 0.5 again, so they no longer try a waiter by chance |
| `TestOpenBranchOfATenant`, `TestScratchOutlastsACheckOrIsNamed` | as in 0.5 | as strict as then |
| the simulation's tools | a quarter of the repair commands do not ask to mend | as strict: the rest mend as before |
| the tests of the archive, `TestEveryFieldSurvivesSaving` | any alarm of a loss fails them; a function's name; a field is gone | stricter, and the same |
| `TestABranchsFilesAreExactAndRecorded`, `TestAnExportedFolderLandsOnlyItsOwnEdits`, `TestMirrorsSurviveAnyStory` | seed 1, where each run drew a fresh one | **weaker over many runs:** CI tries no new stories, and only `-story-seed 0` does. It hides no failure that could be found: each passed on six fresh seeds |
| `TestEveryCommitPassedItsChecksOnWhatLanded` | slower disturbances, since taken back | as before |
| `TestABranchsFilesAreExactAndRecorded` | its client behind the cutting proxy tries for 5 minutes, and not 30 s | as strict about bytes and reads. It no longer bounds how long such a client needs |
| `TestARunHasNoFieldThatTheLastReleaseLacks` | now `TestARunWithAFieldThatTheLastReleaseLacksWaitsForTheUpgrade` | as strict: it failed on `mend`, and the product was fixed. Any newer field still fails it unless it is refused during an upgrade, and `TestNoCheckHasASetUpWhileAWorkerMayPassOverIt` has that refusal beside a real worker of 0.5 |
| `TestAWaiterIsKilledWhole` | a run that never got to mend is followed by one with twice the time | as strict: each must end at its limit, and the first that mends has the old assertions |
| `TestAWatchedProgramGetsItsSignals` | it waits until the stop has been delivered | as strict: the same output is wanted |
| `stuck-copies-block-every-repair` | the quiet lane, and a case `late` | the same limit and judge, by its diff. **But it was moved after it had failed on a busy machine, and that is no fix:** [the fault](bugs/stuck-copies-stall-the-last-stores.md) is open and among the known issues. `late` shows it, and has since been added to the cases that CI runs |
| the simulation's store | a partial shard reports the pages of history that its store has copied | as strict, and [it hides no fault](bugs/simulated-copy-shows-no-progress.md). The real `fill` counts each page, `describeProgress` credits every partial shard with that count, and the leader's `noteProgress` adds it to the durable index. No limit or judge changed, and a store that gets no page shows no step. The simulation leaves out the real store's steps for bodies, and its freeze of a shard whose copy has just failed. Seed 8410740 passes, and all 24 planted bugs are caught |
| `TestNoCheckHasASetUpWhileAWorkerMayPassOverIt` | `--mend` is refused beside a worker of 0.5, and accepted afterwards | stricter, by reading. Runs, queued runs and campaigns all pass `checkSpec`, and a new cluster is complete at its first heartbeat, so it refuses nothing. **But a gateway of 0.5 cannot refuse the field,** and the documented order upgrades gateways last, where the test has the worker last. A worker of 0.5 then ends the run at a failed check, and nothing lands wrongly. The changelog says to rely on nothing new until then |
| `stuck-copies-block-every-repair:late` | `faults/run` runs it, as a `race` | the default case is as strict, by its diff, and the known issue that was dropped described the same fault. **`late` guards nothing yet:** it may pass or fail, and only a failed set-up or a timeout fails the run |

## Is the list whole?

Every script of 0.5 was compared with the one of its name, without comments. Any that this page does not name differs only in the paths and shared functions of `faults/lib`, or is one of the twelve that mixed releases. Five of the eleven Go tests that are gone stand here under their successors' names:

| in 0.5 | now |
| --- | --- |
| `TestARunThatReservesAFewFilesIsKilledOnlyForAShareThatIsLacking` | `TestARunThatReservesAFewFilesIsAbortedOnlyForAShareThatIsLacking` |
| `TestKnownAFollowerParsesTheLogAgainForEachStoreThatCatchesUp` | `TestAFollowerParsesTheLogOnceForAllStoresThatCatchUp` |
| `TestQuickRewritesGetLaterTimesAndStayNearTheClock` | `TestQuickRewritesGetLaterTimesAndStayAtTheClock` |
| `TestSharesHoldForAWideCommitAndAfterAnOutage` | `TestSharesHoldAfterAnOutage`, and the wide commit of `sharemodel` |
| `TestTheAttemptBeforeAReservationIsProtectedAndMustFinish` | `TestTheAttemptBeforeAReservationMustFinishAndIsProtectedOnceTheBudgetIsSpent` |
