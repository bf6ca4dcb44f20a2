# An import could not be held to a required check

**Who found it.** A tester of checks, a model that wrote none of the code.

**How it showed.** A tenant with a required check could not import, and the operator's import ran no such check. So a person's rename and an agent's new use of the old name, which each passed, made a broken trunk.

**Cause.** A gateway has no sandbox. Imports that needed a rule's check already went to a worker, but the refusal was older than that.

**Fix.** Every import of such a tenant goes to a worker, as an apply that carries its changes. It has that route's limit of 100,000 files and 128 MiB. The leader still turns back any commit that has not passed the tenant's present check, so one that is set during an import is not skipped.

**Test.** `faults/checks/import-cannot-be-held-to-a-check.sh`. In `TestEveryCommitPassedItsChecksOnWhatLanded`, checks print a digest of the tree that they were given. Runs, applies, reverts, typed calls and imports race while the policy changes and runs and a worker are killed. Each commit's tree must be in its run's output.
