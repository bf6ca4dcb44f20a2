# Review of the tests changed since 0.5

Each verdict is that of a model that wrote none of the change.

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
