# A rehearsal stood for the real run

**Who found it.** A tester of everyday use, a model that wrote none of the code.

**How it showed.** After a campaign's file is rehearsed with --dry-run, the real campaign counts the dry runs as successes, so dependents land without their predecessors and 'campaign wait' exits 0 (two documented rules combine).

**Cause.** A line takes the receipt that its id already has, and a dry run's counted as a success.

**Fix.** For a line that is no dry run, it counts as a failure, which `retry` runs again.

**Test.** `faults/use/rehearsal-stands-for-the-real-run.sh`.
