# What the simulation runs, and what it found

## The choice

| option | verdict |
| --- | --- |
| The whole processes under `testing/synctest` | It fakes the clock, but not the order of goroutines or of a `select`, so a failure would not replay. Not built. |
| A model of each role | Fast, and would find no bug in the real code. Not built. |
| The real cores, with small stand-ins for the loops around them | Chosen. Blocking code (the lifecycle, the branch, the agent) runs as coroutines from `iter.Pull`. |

The cost is that the stand-ins repeat some logic of `link`, `store` and `snapshot`, and test none of it.

Two things in Pebble would have broken replay. Its partial crash draws random numbers in map order, so the simulated disk
tears files itself. Its compactions run in the background, so random faults leave its folder alone.

Each seed draws only a few kinds of fault and of run, so that rare combinations repeat. The test counts rare paths and
fails if one is never reached. That showed that no run reached its sixth attempt in 600 seeds, even with agents that chase
changing pointers. It took agents that lock a fresh pair of files in opposite orders, and a policy that reserves late
in a quarter of the seeds.

## What it found

The first 300 seeds of the first workload found only mistakes in the simulator. The first run of 10,000, at `56ecaba`, had four failures from two bugs.

- **Seed 988: acknowledged bodies were lost.** A store takes on a shard, syncs staged bodies, and loses power before its
  rows are flushed, so it forgets that it holds the shard. If no leader tells it again within four seconds, it discards
  the bodies as belonging to no shard of its own. After a power loss everywhere, that happened on a majority. The store now
  keeps such bodies.
- **Seeds 2909, 5285 and 7725: a removed sequencer was waited for, for ever.** A new commit index alone was not written to
  disk. On a quiet log, a power loss just after a removal brought the old group of four back, in which a restarted voter needs
  all three others. A change of membership is now synced at once, and reported only then.

Both were fixed in the system, and both have tests of their own, since any change to the code gives a seed another
story. Seeds 0 to 11,999 then passed at `46bcef0`.
