# A check with its own GOCACHE repeated a test's result

**Who found it.** A tester of the mount, a model that wrote none of the code.

**How it showed.** It printed `ok (cached)`, and a change that breaks the test landed.

**Cause.** Tests were expired only in the default folder.

**Fix.** [Every check starts cold](../cold-checks.md), at the cost given there.

**Test.** `faults/mount/check-repeats-test-from-chosen-gocache.sh`, `TestACheckStartsWithAnEmptyCache` and `TestNoCacheChangesAChecksVerdict`.
