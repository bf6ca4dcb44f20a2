# A copy made ahead filled the disk

**Who found it.** A tester of git in a run, a model that wrote none of the code, before any release had the fault.

**How it showed.** With a sparse file in `/cache`, a good change ended `check_failed` for want of room.

**Cause.** [The next check's copy](../cheaper-records-and-copies.md) was measured by its blocks, but written without holes.

**Fix.** That copy is bounded by what it writes. The room for kept results still counts such a cache by its blocks.

**Test.** `internal/worker/checksetup/spare_test.go`.
