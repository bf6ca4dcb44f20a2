# A retry waited for files that it never read

**Who found it.** A tester of the core, a model that wrote none of the code, before the change had landed.

**How it showed.** While one shard had no replica up, a retry that needed none of its files hung until the stores came back, in 4 trials of 4.

**Cause.** A retry [fetches along the lost attempt's trail](../a-retry-knows-its-way.md) inside the agent's read, and that fetch had no limit.

**Fix.** It has a second. If it fails, the attempt drops the trail, and fetches only what it asks for.

**Test.** `TestARetryDoesNotWaitForAFileThatItNeverReads`.
