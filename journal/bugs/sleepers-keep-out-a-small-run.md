# Sleepers that nearly fill the memory keep out a small run

This is still open.

**Who found it.** It is a known issue of 0.4.

**How it shows.** Six sleepers hold 78% of a worker's memory. Their tenant's next run waits, though it is small and they may be polling for it.

**Cause.** A run does not say what it needs. If the next is like the others, starting it costs an eviction, which kills the tenant's largest run.

**What failed.** We let in any run with another command once all the others slept, as is done when they all wait for messages.
In `TestExtraTurnsDoNotFillTheMemory`, with a command of its own for each run, the runs then passed the point of eviction. That trades a rare wait for lost runs in an ordinary batch.

**What is left to try.** Start the run under a lower memory limit, and interrupt it and put it back in line if it reaches that. It must then be kept from submitting after it has lost a process, and its agent may start twice.

**Test.** `TestKnownSleepersThatNearlyFillTheMemoryKeepOutASmallRun`, which is expected to fail.
