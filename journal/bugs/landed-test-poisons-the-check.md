# A test poisoned the required check's cache

**Who found it.** A tester of the faults that the project had admitted, a model that wrote none of the code.

**How it showed.** A test altered a compiled package in the check's cache, and deleted itself. A later change that fails the tests passed the check.

**Cause.** Later checks got whatever a check had written, if its run landed.

**Fix.** [Every check starts cold](../cold-checks.md), at the cost given there.

**Test.** `faults/admitted/landed-test-poisons-the-check.sh`, `TestACheckStartsWithAnEmptyCache` and `TestNoCacheChangesAChecksVerdict`.

**Changed tests.** Those that asked for a warm check now ask for an empty cache, which is stricter: `TestACheckGetsOnlyWhatALandedCheckLeft`, `TestNoCacheChangesAChecksVerdict`, `TestACheckRepeatsNoGoTestsVerdict`,
`TestACheckSharesNoSecondWithItsCacheAndHasNoFileInTheFuture`, `TestTheCachesOfATenantsChecksShareOneLimit` and `TestACheckoutIsNewerThanItsCacheAndOlderThanItsWrites`.
`faults/branch/check-misses-a-cgo-header.sh` no longer asks for a warm build, and asks that the check name the broken header.
