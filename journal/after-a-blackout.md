# After a blackout

**Problem.** With the race detector in the nodes, `chaos` missed fair shares after `kill:all` in three runs of four. Tenants that read files got 25 to 75% of their shares,
in windows that ended one to three seconds after commits resumed. The test was not changed.

**Method.** `chaos --agents inline --scale 0.002 --pace 0.05 --only kill:all,old-disk:follower`, on a build with the race detector, with each run's steps timed in the gateway and the worker.
A figure is when half of the wide readers that arrived in a blackout had landed, in seconds after the first commit. The machine was busy, and each row has four or five blackouts.

## Wrong guesses

- **That admission was unfair.** The pulse, which reads nothing, landed its whole backlog while the others landed none, and a new worker's window is wide open. A window that starts small, as in TCP,
  changed nothing: 8 short windows without it and 7 with it (5ea0a49). The others had been accepted within 0.2 s. They were waiting for reads.
- **That a store should save what it has replayed at once.** That made it far worse, with 180 short windows for 14. Reads then came from tables and not from memory, which is how we found the third cause.

## The causes

| cause | change | cores | wide readers |
| --- | --- | ---: | --- |
| Each node took a second or more to start, since the race detector shadows the 4 GiB that are marked for huge pages. So the blackout lasted 11 to 25 s | no huge pages in that build. It now lasts 4 s | | |
| A store that was still replaying its log said that an id had no receipt, so runs began that could not read | it says nothing of receipts until it has caught up | 10 | 0.6 to 4.1 |
| Its cache was empty. Pebble takes a stack trace for each table that it opens in that build, so a miss costs about a millisecond | it first fills the cache, for up to 260,000 rows | 10 | 0.3 to 0.8 |
| | the same | 5 | 0.3 to 3.6 |
| A rewrite that was replayed into an empty cache did not know where its base was, so it missed anyway. And callers' repeated questions about receipts competed with the filling | filling the cache tells it, and those calls are turned away before any work | 5 | 0.4 to 1.3 |

With all four, twelve blackouts on five cores had no short window. All but the first also apply to the binary as it ships, where a miss is far cheaper.

**The cost** is that after a blackout new runs wait for the cache, which is data that could be done without. So the wait is bounded. A bound of 2 s was tried first, and ran out on a slow machine
just when it was needed. One in rows is short wherever misses are cheap. A single store that restarts delays nobody, since its callers turn to another.
