# A check repeated a clean report of vet's

**Who found it.** A tester of the faults that the project had admitted, a model that wrote none of the code.

**How it showed.** A required `go vet` passed a header that it rejects in a fresh checkout.

**Cause.** Vet's results were kept, and their keys leave out headers in other folders.

**Fix.** [Every check starts cold](../cold-checks.md), at the cost given there.

**Test.** `faults/admitted/check-repeats-cached-vet.sh`, `TestACheckStartsWithAnEmptyCache` and `TestNoCacheChangesAChecksVerdict`.
