# Quick CI

**Problem.** `.ci/run` took 42 minutes on 32 cores, so it seldom ran whole on the commit that was handed in. Its stages ran in turn, and each mostly waited: fault cases ran 11 at a time.

**Tried.** All fault cases, 48 at a time, on the program of 0.5, with other work on the machine and a load average of 120: 5 min 20 s. One verdict changed, that of `limits/verbose-runs-kill-their-neighbours`, which is [a real fault](bugs/verbose-runs-kill-their-neighbours.md). The cores were then full, over half of it in the kernel.

| next tried | took | what failed |
| --- | --- | --- |
| every stage at once, with other work on half the cores | 31 minutes | There were ten threads for each core. Four tests of the store gave up on their nodes, and four cases missed their set-up's times. The pass with the race detector in the nodes took 26 minutes, eight clusters at a time |
| that pass alone, twelve clusters at a time, beside the same work | 17 minutes | Nothing. Seven tests ran in turn before any other began, for three minutes |
| the fault cases after the Go tests, those seven tests in parallel, sixteen clusters, an idle machine | 17 minutes before the quiet lane | Four cases, in which one command took 6 s or more |

Those commands were slow though their nodes were not. The likely cause, from reading, is that Linux shares the cores among sessions. Each node has a session, and all the cases' commands had one between them, with the simulation. So each case now has its own.

The next run took 17 min 39 s, and every case passed. The pass with the race detector in the nodes failed three tests. Two had found [a real race](bugs/sampler-reads-a-reused-sandbox.md).
The third was `TestChaosFindsNoViolation`, with 13 short shares and no other violation. It judges shares, so in that pass it now runs in the quiet lane, unchanged. That does not mend shares around a fault, which remain a known issue.

**Chosen.** The pass with the race detector in the nodes runs from the start. Beside it run first lint and the Go tests, and then the simulation and the fault cases, one for each core and the longest first.
Cases that judge time, shares or memory run last, at the old density, with nothing beside them. Cases whose set-up must fit in a fixed time belong there too, and five scripts and the train's were moved once they had shown that. No limit was changed.
The binary is built once, before the stages, so that the end-to-end tests find it in Go's cache. Old releases are built without the compiler's profile, and only if a chosen case uses them.

A case names its lane and length in its own header, so that no central list can go stale.

The cores were then half idle for two minutes while `sharemodel` ended, which took 500 s under the race detector. It has one goroutine, so all but one of its tests now run with the simulation, unchanged.

With the archive, the mirror and the clients, a whole run then took 19 min 57 s.

## Cases that fail now and then

Two whole runs then each failed in one case, which had assumed an order or a time. A run has some 1,200 cases, so each must fail far less often than repeats can show.

| tried | found |
| --- | --- |
| the busy lane, 11 to 30 at a time on 11 cores | one failure in some 3,600 runs, which was [a real fault](bugs/stuck-copies-stall-the-last-stores.md) |
| reading the cases that are new, or that sleep or set a short limit | 32 in which the script had from 1 to 30 s to act while an agent or a check slept, or that waited for a fixed time |
| repeating the suspects beside that lane | two of the quiet lane. The train's failover case failed 3 times in 12, because the checks made ahead ended during the election and left no waiter to see. Another missed its 15 s 4 times in 6 |

Such an agent now waits at [a gate](../faults/lib/gate.sh), which the script opens. A file in `/cache` would not do, since a check has a cache of its own, and a run that writes the file needs a slot.
Each changed case was run on old releases before and after, and ended the same. Where the fault needs time to pass, the sleep stays beside the gate.
One guess was wrong: `paused-tenant-blocks-batch` could not lose its sleep, because a run locks a file late only if its longest pause came before it.
