# Throughput collapses with slow stores

- **Found by.** A model that wrote the code, in a benchmark before 9887434.
- **How it showed.** With three stores on a part of one core, 1,024 agents landed 1,343 commits a second, and 4,096 landed 734. See [the measurement](../two-hundred-and-fifty-workers.md).
- **Cause.** Seats follow the workers' cores. Many workers keep more attempts open than slow stores can serve, so each lasts longer and conflicts more.
- **Fix.** None: it is a [known issue](../../docs/known-issues.md).
- **Test.** `faults/store/slow-stores-waste-attempts.sh`, which is expected to fail. It counts attempts, so it shows the conflicts and not the fall in the rate.

Not built. Seats would have to follow the stores' latency, and the same seats carry the fair shares.

## On one machine

Three stores shared a fifth of a core under 16 workers, on a busy machine. `commit-path --scale 0.1` landed 282, 358 and 56 commits a second with 128, 1,024 and 4,096 agents.
A commit took 1.27, 2.31 and 3.32 attempts, and 670, 543 and 2,004 µs of the stores' CPU. Every run landed, and the checker found nothing.

With 4,096 agents, up to 14 s passed with no commit, even after the stores had caught up. We took that for a hang, but the stores were busy with lookups that missed their cache.
About 1,000 runs waited for those, and the rest waited for the holders among them.

A first script compared a slow store with a quick one at 2,048 agents. It found 2.73 and 2.62 attempts a commit, so the conflicts follow the number of open attempts, whatever the stores' speed.
