# A repair kept a write to a stale file

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** The agent and its repair command each added one to a number, and both additions landed.

**Cause.** [As for a refresh](refresh-keeps-a-write-over-a-rivals.md).

**Fix.** The same.

**Test.** `faults/record/repair-keeps-a-write-to-a-stale-file.sh`, and `TestARepairDropsAWriteMadeBeforeItsPathWasReported`.
