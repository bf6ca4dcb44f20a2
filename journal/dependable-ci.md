# Dependable CI

**Problem.** Three commits in a row passed `.ci/run` and then failed it, each in another test. [Fitting it into 20 minutes](quick-ci.md) had put four runnable threads on each core during the stage with the slowest nodes.

| failure | cause | what was done |
| --- | --- | --- |
| `TestALargeRevertLandsAmongRivals` | [the product wasted work](bugs/large-revert-repeats-its-pass.md) | fixed, with the test unchanged |
| `checks/train-survives-failover` | [the case assumed an order](bugs/train-case-assumes-an-order.md) | replaced |
| `storage/verify-since-keeps-up-under-retain` | [the case raced its own pin](bugs/verify-case-races-its-own-pin.md) | replaced. It no longer judges speed |
| any test with race-built nodes | [a data race](bugs/follower-races-a-starting-run.md) | fixed |

**Chosen.** Lint, the packages' tests and the simulation share the machine, since they mostly compute. Each stage that starts real clusters then runs alone, and the busy lane runs two cases for every three cores.
Five cases with little margin moved to the quiet lane: three in which a step has a few seconds, and two expected failures that a slow machine could turn into passes. Four more that had been suspected already wait at gates or for conditions.
No test was dropped, no limit changed, and nothing is retried.

The packages' tests run first by themselves, and the README's command then finds them in Go's cache. That keeps the end-to-end tests apart without a second definition of what the tests are.

## The first whole run

It took 37 min 46 s from a fresh clone, with other work on eight of the 32 cores. One case of 1,175 failed, and not by chance: `ledger/refresh-is-answered-by-a-deposed-leader` replaced a file from a new folder, which now needs `--overwrite`.
Two more had failed once in a run of the stores' cases on a crowded machine. [One was too slow to set up](bugs/trimming-case-is-too-slow-when-busy.md). [The other](bugs/restored-queue-failed-once.md) is not traced.

The second whole run had the machine to itself, and met [a real fault](bugs/amended-commit-is-said-to-lose-a-change.md) that depends on the order in which a test ranges over a map.
