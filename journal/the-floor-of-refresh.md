# The floor of refresh

## The problem

The aim for agents that refresh is a p99 of added wait under 240 s. With tests in the first turn it is 279 s, and the busiest projects miss it in every variant. Can any order of commits do better?

## The floor

An agent pays again for each turn that had a stale read, each time that it finds one. The cluster can change that only by delaying a start or a commit.
We wrote a throwaway event model of the mix that shares no code with the load model. It has no overhead, no reservations and no bound on aborts, so a commit lands the moment that its agent ends.

| p99 of added wait, s: all runs, and the busiest projects | nothing is delayed | the load model |
| --- | ---: | ---: |
| tests in the first turn, scale 1, two hours | 270, 794; on another seed 277, 901 | 279, 898 |
| scale 0.05, skew 0.5, 16 hours | 182, 1,018 | 195, 1,175; on another seed 206, 1,489 |

So the real logic is within the scatter of seeds in the first row, and for all runs within a seventh in the second. The busiest projects there also wait for reservations. The wait grows as the square of a run's length, since a longer run meets more changes and has longer turns.
An agent of 30 minutes has turns of 64 s. Its tests read five library folders, which change twice in that time, and its own, which changes once. That is nearly four turns at the mean.

## Delaying commits

We gave that model knowledge of every run's future. A commit then waits if it would push another run past 240 s, and that run ends soon enough for the commit to stay under 240 s itself.

| tests in the first turn, second seed | p99 | busiest projects | commits parked |
| --- | ---: | ---: | ---: |
| nothing is delayed | 277 | 901 | 0 |
| for up to a minute | 257 | 879 | 0.17% |
| for up to four minutes | 238 | 872 | 0.48% |

That only just reaches the aim, and it needs what the leader cannot know: how much a run has repeated, and when it will end. It moves waits under the threshold without saving work, and parks of minutes [break the promise of shares](sparse-windows.md) on a smaller cluster.
It is one rule, and so no proof that none does better. We did not build it.

An agent can lower its own wait, by running its tests again only before it ends. The benchmark's rules do not allow that.
