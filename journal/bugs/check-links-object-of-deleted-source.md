# A check linked the object of a deleted source

**Who found it.** A tester of the mount, a model that wrote none of the code.

**How it showed.** A required `make` passed a run that deleted a source which the program needs.

**Cause.** The only guard was to show files as newer than the cache, which does nothing for one that is gone.

**Fix.** [Every check starts cold](../cold-checks.md), at the cost given there.

**Test.** `faults/mount/check-links-object-of-deleted-source.sh`, `TestACheckStartsWithAnEmptyCache` and `TestNoCacheChangesAChecksVerdict`.
