# Fewer steps for a sandboxed run

**The problem.** Workers' machines take nine tenths of a cluster's CPU, and [two rounds of tuning](what-a-sandboxed-run-pays-for.md) had left a flat profile.

## The benchmark's agent

No user gains by this part, but it sizes every trial. Three clusters ran `tidewater` at once on eight quiet cores, at 52 runs a second each. A start was timed alone, as the median of 200 on a busy machine.

| the scripted agent | a start, µs | page faults | switches | sandboxes' µs for a landed run |
| --- | ---: | ---: | ---: | ---: |
| the large binary | 4,264 | 460 | 39 | 8,330 |
| a small one | 2,170 | 193 | 9 | 7,010 |
| with one thread (`cmd/scripted-agent/build.sh`) | 1,245 | 178 | 1 | 5,510 |
| an empty C program, for comparison | 778 | 26 | 1 | |

The last column includes the script's own 2 ms and the sandbox's init. The worker's CPU was the same in all three. An interpreter in C could save only another 0.5 ms a start, so none was written.
