# A queue for each resource

**Problem.** A share was decided when a run started, in one blended unit, seconds before the work happened. Weights driven by the leader's measure of lag then chased the error.
That took seats, boosts, overdrafts and the pacing of sleepers, and 107 of 200 modelled mixes still had a short window. Nothing looked at memory, so of 40 agents of 200 MB on a 4 GB worker, 24 were killed.

**Design.** CPU, commits, starts, sandboxes and memory each have a fair queue, and a tenant starts a run when its own queues are short. It supersedes the workers' half of [one-measure-of-lag](one-measure-of-lag.md).
