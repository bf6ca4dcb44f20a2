# A run's sampler read the count of its sandbox's next command

**How it showed.** The race detector, in the workers of two end-to-end tests.

**Cause.** A sandbox goes back to the pool just before its run's sampler ends. A sample in between read `cpuBefore` while the next command set it. The one account added that read.

**Fix.** Each command's meter keeps its own starting count.

**Test.** `TestConcurrentIncrementsAllLand` and `TestPythonExamples` with `-race-nodes`, which showed it in one of two passes.
