# Two campaigns shared an id

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** Two campaigns that one tenant starts at the same moment both get the same id: one command never runs, yet its campaign counts it as committed, its dependents land and 'campaign wait' exits 0.

**Cause.** Each call checked the directory before either had added to it.

**Fix.** A call claims its ids at the tenant's scheduler, from before the check until the directory has them.

**Test.** `faults/queue/two-campaigns-share-an-id.sh`.
