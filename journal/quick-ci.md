# Quick CI

**Problem.** `.ci/run` took 42 minutes on 32 cores, so it seldom ran whole on the commit that was handed in. Its stages ran in turn, and each mostly waited: fault cases ran 11 at a time.

**Tried.** All fault cases, 48 at a time, on the program of 0.5, with other work on the machine and a load average of 120: 5 min 20 s. One verdict changed, that of `limits/verbose-runs-kill-their-neighbours`, which is [a real fault](bugs/verbose-runs-kill-their-neighbours.md). The cores were then full, over half of it in the kernel.

**Chosen.** Lint, the Go tests, the tests with the race detector in the nodes, the simulation and the fault cases run side by side, the cases one for each core and the longest first. Cases that judge time, shares or memory run afterwards, at the old density, with nothing beside them. The binary is built once, before the stages, so that the end-to-end tests find it in Go's cache. Old releases are built without the compiler's profile, and only if a chosen case uses them.

A case names its lane and length in its own header, so that no central list can go stale.
