# Throughput collapses with slow stores

- **Found by.** A model that wrote the code, in a benchmark before 9887434.
- **How it showed.** With three stores on a part of one core, 1,024 agents landed 1,343 commits a second, and 4,096 landed 734. See [the measurement](../two-hundred-and-fifty-workers.md).
- **Cause.** Seats follow the workers' cores. Many workers keep more attempts open than slow stores can serve, so each lasts longer and conflicts more.
- **Fix.** None: it is a [known issue](../../README.md#known-issues).
- **Test.** None. It shows only as a rate, and no test may time anything.

Not built. Seats would have to follow the stores' latency, and the same seats carry the fair shares.
