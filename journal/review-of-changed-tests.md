# A review of changed tests

Tests had been loosened or deleted along with the code that they test. A model that changed none of them judged each against the [promises](../docs/guarantees.md).
A verdict of "kept" rests on reading, unless it gives a result.

## Changed between 0.3 and 0.4

| change | verdict |
| --- | --- |
| An agent that lost a child for memory may submit | **Kept.** The agent sees exit 137 and decides, as the manual says. `TestAnAgentThatLostAProcessCommitsOnlyIfItSubmits` shows that a plain exit 0 lands nothing |
| The judge of shares counts turns repeated after a refresh | **Kept,** and now among the judge's rules. A commit is due after its run's think time, and this is think time that the agent reports. The cap of one more pass is stricter than the promise's words |
| `TestAHolderStarvesNoTenantByParkingSomeOfItsOwnRunsToo` waits 3 s, not 2 | **Kept.** It fails at 2 s, but the tenant then has 89% of its share. At 3 s it has 82%, and at 4 s it would be short. The documented 15% breaks the promise, and is a known issue. The changelog's claim about long readers is corrected |
| A lost sixth attempt was not counted | **Restored.** The worker says whether an attempt lost a race, and the leader counts that: `TestALostSixthAttemptIsCounted`. The match on the receipt's words stays for workers of 0.4 |
| The checker and the audit excuse interruptions | **Kept.** An outage of a shard must kill no run, and the promise's one restart is about lost workers. The audit's extra interruption takes the place of that restart: a run that had both still fails. One for each second is loose, but the product documents no tighter bound |
| Two scripts of urgent commits try four times | **Tightened.** They timed a run from outside, so their own delay forgave a short run's wait. Now a run is replaced only if the leader's times show that it took 2 s, when it is meant to wait |
| Two faults of 0.1's program were deleted | **Kept.** A rolling upgrade is supported only from the last release |
| A flood no longer reserves at the pace of its share | **Kept.** The mechanism is gone. The flood's short share breaks the promise, and is expected to fail in `TestKnownShortShares` |
| Three tests went with the old scheduler | `TestOnlyAFewWindowsOfRunsWaitForTheLeader` follows the one about the leader, with two windows for one. `TestHeavyRunsSentAtOnceRunAFewAtATime` follows the one about costs, for sandboxes only. A tenant that is ahead no longer keeps seats, so `TestATenantThatIsAheadWaitsASecondAtMostBesideAFlood` is **added** |
| The test of killing queued runs waits for a sandbox, not for cores | **Kept,** and `TestKillReachesRunsThatWaitForCores` is **added** |
| Screening may fetch 280 times, not 100 | Screening has since been deleted |
| The audit lets a holder with `--reserve` be killed for two commits | **The product falls short.** The promise allows a kill only for a share. Holders of up to 64 files are now spared. For wider ones, `TestKnownAWideReserveIsKilledForTwoCommits` was **added** as an expected failure. They have [since been spared](bugs/wide-reserve-is-killed.md) too |
| Two trials were shortened | The path cache's 200,000 steps are **restored.** The 95 ticks are **kept:** they cover the same seven pauses, which now have jitter |

## Changed since 0.4

| test | verdict |
| --- | --- |
| `TestARepeatedControlChangesNothing` | Its lost half is **replaced** by `TestALatePauseDoesNotUndoAResume`, which fails if the scheduler ignores the fence |
| `TestRoomThatNoSearchFindsIsChargedToThoseWhoWrote`, `TestFilesInASocketAreChargedThoughTheirWriterHasEnded` | **Restored.** A new test of another matter had replaced their whole file. Both pass unchanged |
| Tests that call `Resume` pass `nil` for `false` | **Kept.** Both mean that there are no scratch folders |
| `TestAnImportThatWasAcceptedIsNeverRefused` | **Restored.** Its stalled imports use a client that never sends again, so a dropped one shows. That client has no pings, so a slow gateway does not break them. In either form the test needs 4 GiB: with 2, a gateway admits 16 transfers |
| `TestARunLandsOrKeepsAllOfItsWork` | **Tightened.** Judging by the last branch alone fails 8 of 4,000 stories. In the three that were read, the run rightly kept an earlier branch. But the oracle added up what all branches had waived. Now one branch must explain every receipt |
| `open-branches/unheard-conflict-commits` | **Kept.** `--foreground` only makes the set-up signal once. It still needs exit 5, and its assertions are the same |
| `TestAFullCacheIsTrimmedForLaterCommandsOnly` | Its wait is **bounded** |
| `upgrades/apply-fails-on-an-old-worker`, `upgrades/old-gateway-shows-half-of-kept-changes`, `imports/folder-import-overwrites-the-winner`, `operations/lost-queue-shard-stops-every-run` | **As strict.** Each gained a case, and its earlier ones have the same steps and limits |
| The ledger's `queue` helper, `TestWhereAllWaitAlikeNoneFloods` and the load model | **As strict.** They no longer set `WaitingUs`, which neither this leader nor 0.4's reads |
| Five cases of `TestSharesOutrankReservations` ask that parked commits land, not that their holder is killed | **Kept, and tightened.** The promise allows a kill only for a share, and no other tenant lands in them. They were looser about time: three waited up to 11.5 s, not 1.5. Two now allow a window and one tick, 10.25 s, and the third 1 s. Three did not say what became of the holder, and now ask that it is not killed. "A race for one file" now also asks that the holder is not passed |
| `TestNoRunMayBeKilledForStoppingAFewCommits` | **Stricter.** It fails on the earlier audit |
| `TestKnownSleepersThatNearlyFillTheMemoryKeepOutARunThatCannotBeRepeated` | **As strict.** Only its name changed, and its runs were never repeatable |
| `searchtest.Versions` | **As strict.** It compiles a scan as stores do, and now passes on each file's version |
| `imports/checked-review-import` | **As strict again.** Under `lines`, a second landing could be stopped by the merge and not by the marker. The added lines remove the change and require `already_done` of the import. The late `apply` has since been given the same check |
| `sandbox/agents-share-a-cgo-package` | **As strict on answers.** Only `runtime/cgo` may now be compiled again, because it includes system headers |
| `checks/check-misses-a-cgo-header` | **Stricter on answers:** the check must fail on the broken header. The demand for warmth went with checks' warm caches |
| `lands_if_short` in faults/lib.sh | **Stricter.** The script's own delays no longer excuse a wait, and a run that is never seen parked fails |
| `reservations/import-starves` | **Stricter, but narrower.** A repository must land at one command, not eight, with every rival's line. A plain folder, which the script first showed, is no longer asked to land: it ends in a conflict rather than overwrite. That is now a [known issue](bugs/folder-import-starves.md) |
| `refresh/dropped-send-disowns-a-standing-receive` | **Rightly without** the demand that a branch from a snapshot be handed the send again. The conflict has printed that send to the caller |
| `TestATreeThatAnotherProgramOpensIsARead` | **Kept.** It is stricter about reads: `ls-tree` prints directories' ids, so the old test asked for a bug. It is looser about needless conflicts: `du .git` is gone, and now conflicts with every commit, as `git count-objects` and `/usr/bin/git show HEAD:FILE` do. That guard is back, as an expected failure |
| `TestSearchesPrintWhatTheRealProgramsDoOnTheMount` | **Kept.** It asked for an untracked file that git does not show. It expects the same output, and now has a file that must not show. No test had a hook's index, which [was wrong](bugs/grep-disturbs-a-running-git.md) |

A tester of the fixes to stores read two more. `TestASmallStoreGetsTheShardsThatFit` is stricter than the expected failure that it replaces, since it asks for an exact layout, but it is told the true sizes.
`storage/slow-stores-waste-attempts` now varies the agents and not the store's speed. Its bound is the same, and it still fails.

A tester of the fixes to checks read three more. `merging/new-file-skips-rule-check` and `checks/repeated-checks-go-wrong` only gained assertions.
`checks/check-passes-out-of-descriptors` keeps its first case as it was, and gained one.

Another tester read the later changes to `storage/large-import-keeps-the-stores-full`, `storage/large-run-keeps-the-stores-full`, `imports/checked-review-import`, `limits/stopped-gateway-drops-uncopied-requests` and `TestSharesOutrankReservations`.
Each is **stricter**: it gained cases or checks, or waits less, and lost nothing. That tester made `TestOneLowStoreGivesShardsToThoseWithRoom` an expected failure with the same condition, since [its fix was undone](bugs/one-low-store-keeps-its-shards.md).

A tester of the operator's tools read three more.

| test | verdict |
| --- | --- |
| `TestDashboardTellsTheTruthOfRunsThatNeverStarted` | **As strict.** It now requires the last line's reason too. It no longer asks that line to be among the newest 100 runs, which nothing promises. The dashboard's checks are the same |
| `TestCommandsShareOnlyGoEntriesThatHideNoIncludes` | **Stricter on answers** as `TestCommandsShareOnlyGoEntriesWhoseKeysCoverTheirInputs`, which also covers printed output and another image. What it no longer asks to be shared, it forbids. The case of C with trimmed paths is gone, since no C is shared |
| `TestOnlyARunWithReserveMayBeKilledForStoppingAFewCommits` | **Stricter** as `TestNoRunMayBeKilledForStoppingAFewCommits`. It has the same two records, and the audit must now reject both |

A tester of the fixes to times read three more. `TestAnEarlierCheckPassesOnWhatALaterOneLeaves` and `TestGitSearchesOnlyWhatItTracks` only gained cases.
`git/merge-is-taken-for-an-undo` lost `unclear`, an expected failure of the kind that `patch` still shows, and gained `unnamed`, which must pass.

## Tests of 0.4 whose names are gone

| test | successor, or what was deleted |
| --- | --- |
| `TestACheckGetsOnlyWhatALandedCheckLeft`, `TestACheckRepeatsNoGoTestsVerdict` | Checks' warm caches. `TestACheckStartsWithAnEmptyCache` |
| `TestTheCachesOfATenantsChecksShareOneLimit` | The same. `TestAPrivateCacheIsBoundedAndThenDeleted` |
| `TestACheckSharesNoSecondWithItsCacheAndHasNoFileInTheFuture` | `TestACheckHasNoFileInTheFuture` |
| `TestACheckoutIsNewerThanItsCacheAndOlderThanItsWrites` | `TestACheckoutKeepsTheOrderOfCommitsAndIsOlderThanItsWrites` |
| `TestACommandThatWritesNoTemporaryFileGetsNoVolume`, `TestWithoutAnAutomountFoldersHaveTheirVolumesAtOnce` | The automount. `TestFoldersHaveTheirVolumesAtOnce` |
| `TestAFolderImportNamesTheCommitThatItReplaces` | It asked for a lost write. `TestAFolderImportLeavesTheCommitThatItLostTo` |
| `TestALateOrRepeatedControlChangesNothing` | See above |
| `TestALongDiffGoesOnWhenAFileChangesUnderIt` | `TestLongOutputOfGitGoesOnWhenAFileChangesUnderIt`, with `git grep`, since a diff now reads its files first |
| `TestAScreenSparesTheJudgeAndIsNotTrusted`, `TestRefreshesThatComeInSmallBurstsDoNotWait`, `TestScreeningSeesEveryEarlierCommitAndSharesItsFetches` | Screening. `TestAnIndexFollowsEachBatchOnceWhileAnyoneListens` has what is left |
| `TestOnlyACleanCheckIsAnsweredAheadOfTheLog` | `TestNothingIsAnsweredAheadOfTheLog` |
| `TestNoSnapshotIsTakenBesideAnOlderWorker`, `TestNoOlderWorkerRestartsARunThatTookASnapshot` | Running beside workers older than 0.4. `TestNothingRunsBesideANodeThatIsTooOld` |
| `TestKnownAHungHolderStopsAnotherTenant` | It is fixed. `TestAHungHolderYieldsThoughNothingElseLands` |

## The last fixes to git

A tester of those fixes, a model that wrote none of them, judged these.

| Test | Verdict |
|---|---|
| `TestAFilesHistoryReachesPastTheNewestVersions` | Stricter. It asserts what its expected failure asked, that two files' old commits are in order, and more |
| `TestATreeThatAnotherProgramOpensIsARead` | Its old assertions stand. `du -a .git` is back only as an expected failure, so the product is still worse there than release 0.4 |
| `TestWhatGitShowsWithoutNamingItIsARead` | Stricter: one more read is required, and `git fetch` must make none |

A developer who changed neither read two more. `backups/restored-snapshot-differs` now reads `.gitignore` first, so that its trigger is certain, and keeps its assertions.
`TestKnownOneLowStoreKeepsItsShards` has the condition of the test that it was.

`storage/retain-fills-the-disk` failed once though the stores were freeing their space: it stopped waiting at the first low reading, and judged a second, taken while a store copied a segment. It now asks for two low readings in a row, a second apart, within the same 70 s.
A model that wrote neither change judged that **as strict**. It judged `operations/joined-worker-knows-only-old-sequencers` **slightly weaker**, since it waited 20 s for the worker to save the addresses before killing it. That wait is gone, and the README names the gap.
