# Fixes that were held back

**Problem.** Three commits in a row had failed CI, and a whole run takes over half an hour. A fix that arrives after the first of two runs would be tried only once.

**Chosen.** Only repairs of regressions and of tests joined after the first run. The other fixes stayed in the history, and commit 54a64122 took them out.
They are back since commit 09f51df0, and their cases in `faults/` pass but for the two that the table names.

| class | fixed there |
| --- | --- |
| loss | `checks/gate-copies-the-base-back`, but for its case `formatted`; `imports/picking-a-reverted-run-again-is-dropped` |
| wrong | `imports/renamed-review-lands-by-half-and-twice`, but for its case `reapplied`; `checks/kept-step-outlives-a-linked-tool`; `checks/submit-exits-0-before-a-failed-check` |
| stop | a gateway's memory for queued runs, cached commands and `verify`; a worker's files for past tenants; small commits that fill a store; long paths; `imports/purging-a-secret-stops-the-mirror-for-good` |
| promise | Claude Code's conflicts with any new file; a snapshot's typed edits beside another line's; admission's cost with many tenants |

That commit also has a seeded test of git's commands against a plain clone.
