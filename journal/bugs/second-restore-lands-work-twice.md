# A second restore landed work twice

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A restored queued run whose work has since landed through its snapshot lands a second time after one more backup and restore.

**Cause.** A backup asked whether a queued run's work had landed only if the run had started in this cluster.

**Fix.** It asks for restored runs too.

**Test.** `faults/operator/second-restore-lands-work-twice.sh`.
