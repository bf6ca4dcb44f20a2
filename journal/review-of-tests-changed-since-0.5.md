# Review of the tests changed since 0.5

Each verdict is that of a model that wrote none of the change.

## Held files and moves between workers

| test | change | verdict |
| --- | --- | --- |
| `TestRefresh`, keeping processes | it wants the old bytes through an old descriptor | as strict: the bytes and counts are exact, and it also wants the note |
| `TestOpenFilesFollowTypedChangesOfSize`, after a restart | its appender only writes, and a reader keeps the old size | as strict: an append still meets the kernel's size with no lookup before it |
| `TestHeldFilesThroughMoves` | four corrections after fresh seeds | each mends the story and not the judge. But it excused a split lock after a restart, which was [a bug](bugs/lock-splits-untold.md), and no longer does. It still judges no use of a file that the agent unlinked |
| `TestARunLandsOrKeepsAllOfItsWork` | its open branches move | stricter, with the same seeds and judge |
| `TestAMoveChangesNeitherWhatLandsNorWhatIsKept` | it stopped comparing rivals' diffs, and saves after each conflict on both sides | the first would have hidden a lost diff, so it now compares net lines, and 8,000 seeds pass. The second hides only the extra conflict that has its own expected failure |
| `apply-fails-on-an-old-worker` and `old-worker-lands-half-of-dropped-work` | deleted with the translation for 0.4 | weaker, since nothing else gave a new worker's dropped work to an old one. The second is back for 0.5, with the first's three cases |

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
