# Sleepers that nearly fill the memory keep out a small run

This is still open for runs that cannot be repeated.

**Who found it.** It is a known issue of 0.4.

**How it shows.** Six sleepers hold 78% of a worker's memory. Their tenant's next run waits, though it is small and they may be polling for it.

**Cause.** A run does not say what it needs. If the next is like the others, starting it costs an eviction, which kills the tenant's largest run.

**What failed.** We let in any run with another command once all the others slept, as is done when they all wait for messages.
In `TestExtraTurnsDoNotFillTheMemory`, with a command of its own for each run, the runs then passed the point of eviction. That trades a rare wait for lost runs in an ordinary batch.

**Fix.** The run starts [tentatively](../tentative-attempts.md), confined to some of what is free, and goes back in line if it outgrows that.

**Still open.** No attempt can be dropped of an open branch, an `apply` with a check, or a run that reserves or asked for fewer attempts. Confining one would turn a wait into a kill, so those wait as before.

**Tests.** `TestAPollerThatFillsAWorkerKeepsOutOnlyLargeRuns` on real processes, and `TestSleepersThatNearlyFillTheMemoryKeepOutNoSmallRun`.
`TestKnownSleepersThatNearlyFillTheMemoryKeepOutARunThatCannotBeRepeated` is expected to fail.
