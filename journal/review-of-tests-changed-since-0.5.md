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
