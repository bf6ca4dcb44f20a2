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

**What is left.** The cores are half idle for two minutes while `sharemodel` ends, which takes 500 s under the race detector.
