# What a run costs on separate machines

**The question.** On one machine a sandboxed run takes about 15 ms of CPU in all. At scale 5 on 90 machines, the workers' machines were full at about 25 ms.
One machine cannot show where the difference goes, and the size of a trial at scale 10 depends on it. Nor can it show what losing a zone costs,
since there the nodes that remain inherit the lost ones' cores. The smallest cluster that answers both has three zones, each with a sequencer, a store, a gateway and two worker machines.

## At dd3fa07

Sequencers and gateways had 2 cores, stores 4, and worker machines 8, with four workers each. The machines differ in speed by up to a factor of two, and their traffic passes through tunnels
that use their own cores. Each row is one run of `tidewater` with process agents, on a new cluster. None had a violation. They drained for too short a time to judge long runs.

| scale, seed | landed a second | commit p99 | added wait p50 | worker machines' CPU for a run | of that, agents and workers | sequencers, stores, gateways |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 0.3, 5521 | 1,177 | 34 ms | 66 ms | 16.5 ms | 8.6, 4.2 | 1.0, 1.3, 0.55 |
| 0.68, 5523 | 2,489, overloaded | 1,389 ms | 3,218 ms | 19 ms, if full | 9.6, 3.6 | 0.48, 0.85, 0.39 |

In the first run, the tunnels took 0.9 ms of the rest. In one machine's profile, the kernel's memory monitor (DAMON) had a tenth of the busy time.
It walks every process that maps a file's page, and each sandbox maps our binary. So 40,000 runs a second at 60% load would need about 1,250 cores of workers.

## The loss of a zone

The leader's zone was cut off for good after 58 s of scale 0.42 (seed 5522). That is 67% of what the cluster could land, so the other two zones were then full.

| | |
| --- | --- |
| the longest gap between two commits | 0.50 s |
| the rate in the next second; from 5 to 15 s; from 21 s on | 78%; 88%; over 94% |
| runs that started again; that were lost or refused | 3,031; none |
| commit p99 over the whole run | 468 ms |
| saturated windows; short ones | 504; none |
