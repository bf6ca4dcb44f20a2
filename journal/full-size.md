# Running at full size

**The aim** was `tidewater` at scale 1 with sandboxed processes on 250 machines. These are the steps up to 49 machines, and
[two-hundred-and-fifty-workers](two-hundred-and-fifty-workers.md) has the rest.

## One machine

| commit | agents, scale, arrivals | landed/s | commit p99 | added wait p50 | outcome |
| --- | --- | ---: | ---: | ---: | --- |
| a39cec9 | inline, 1, 100 s | 3,946 | 73 ms | 77 ms | No violation. 133 runs were still waiting when the 150 s drain killed them |
| b4a95f3 | inline, 1, 120 s | 3,960 | 53 ms | 54 ms | No violation, and all landed, the last 160 s after arrivals stopped |
| b4a95f3 | process, 0.1, 45 s | 291 | 34 ms | 385 ms | All landed. The checker failed; its reasons were not kept |
| b8e1fc0 | the same trace, run again to see them | 257 | 47 ms | 1.8 s | All landed. 32 violations of fair shares; the worst seen was 47% |
| b8e1fc0 | process, 0.05, 30 s | 153 | 502 ms | 1.3 s | 125 runs refused, and the checker failed. The host withheld 397 s of CPU in 111 s, and the reasons were not kept |
| c98a3f3 | process, 0.04, 30 s, on another machine | 159 | 13 ms | 30 ms | No violation, and all landed |

**A wrong guess.** A short scripted run costs 9.9 ms of CPU, so 400 a second should have needed four cores. But a run that
thinks for seconds cost 25 ms in its sandbox and 11 ms in the worker. The likely cause is that thousands of live sandboxes
must first be made, so the pool rarely has one ready; [one-thread-init.md](one-thread-init.md) has the profile and the cure. The same load on another machine reached 27,600
threads, near the kernel's 32,768.

The cause was the making of sandboxes, and [one-thread-init](one-thread-init.md) removed most of it. The missed shares are in [levelling](levelling.md).

| commit | agents, scale, arrivals | landed/s | commit p99 | added wait p50 | outcome |
| --- | --- | ---: | ---: | ---: | --- |
| 8874bf6 | process, 0.1, 45 s, the same trace | 397 | 24 ms | 40 ms | No violation, and all landed |
| 8874bf6 | the same on 4 cores | 170 | 4.9 s | 18 s | Overloaded. No violation; the worst share was 87% |
| 8874bf6 | process, 0.2, 45 s | 534 | 4.5 s | 12 s | Overloaded. Nine short windows, the worst 71%; the eight that we saw began in the first 12 s |
| 8874bf6 | inline, 1, 300 s | 3,962 | 75 ms | 30 ms | No violation, and all landed |

## Separate machines

All with processes, one run each. The first two had 26 workers with 32 cores, and the rest 43 with 66.

| commit | scale, arrivals | landed/s | parked | commit p99 | what it showed |
| --- | --- | ---: | ---: | ---: | --- |
| 777b6e0 | 0.15, 45 s | 584 | 1.7% | 721 ms | It worked at the first try. Workers had 124 slots for about 115 live runs each |
| 0617375 | 0.25, 150 s | 978 | 39% | 2.8 s | The cluster kept up, and yet commits were being levelled |
| just before bb16f49 | 0.45, 90 s | 1,765 | 0.2% | 41 ms | |
| bb16f49 | 0.4, 240 s | 1,581 | 1.5% | 642 ms | Live runs rose from 8,900 to 10,000 in the last minute |
| 1218c66 | 0.3, 70 s, a flood, ten workers and a store killed | 1,995 | 19% | 52 ms for ordinary runs | Six short windows, the worst 55% |

**Equal machines had hidden a flaw.** These differ in speed, so we took it that a few workers had a backlog while the rest had room, and that the leader
mistook it for saturation. Gateways now avoid a worker that says it is behind, pacing needs a real wait, and levelling needs a mean wait of 0.6 s.
The three went in together, so we do not know which did most.

**Not explained.** The ledger's model parks 0.3% of commits at scale 0.4, and the 240 s run parked 1.5%. A few seconds of levelling during a slow spell
would do that, but we kept no history of the run. Waiting for 1.2 s of backlog before levelling gave the model 38 short windows at mild overload instead of 10, so
we left it: the promise comes before the figure.

**Wide commits miss their shares.** The five worst tenants in the last run all had weight 1, and were short by 127 to 135, which is about one wide commit.
Such a run waits up to a minute to reserve its 800 files, and the checker counts it as demand throughout. We did not loosen the checker.
The leader was meant to die in that run too, but the script failed to find it.
