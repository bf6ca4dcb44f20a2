# Running at full size

**The aim** was `tidewater` at scale 1 with sandboxed processes on 250 machines. No machines could be had: eight requests
over 80 minutes, for 9 to 24 of them, were all turned down. So everything below is one 32-core machine, and nothing here
says how the system behaves across a real network.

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

**Fair shares fail when everyone is over.** Every fairness scenario had one flooding tenant among five quiet ones. Here 40
tenants all asked for more than the machine could start. While sampled, workers had free slots and nothing waiting for
admission, so the queue may have formed after admission, where tenants are not told apart. A small tenant's share is also
only about seven runs on each worker in a window, and no worker knows what the others gave it. Neither cause is confirmed,
and the miss is open. It is the first thing to fix, with this trace as the test.
