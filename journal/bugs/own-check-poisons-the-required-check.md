# A caller's check poisoned the required one

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** A `--check` with the required check's words left a stamp in its cache, and a broken change then passed.

**Cause.** The cache's key did not say whose check it was.

**Fix.** [Every check starts cold](../cold-checks.md), at the cost given there.

**Test.** `faults/crossings/own-check-poisons-the-required-check.sh`, `TestACheckStartsWithAnEmptyCache` and `TestNoCacheChangesAChecksVerdict`.
