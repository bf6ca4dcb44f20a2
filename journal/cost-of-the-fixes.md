# What the fixes cost

9887434 and b62914d ran alternately on one otherwise idle machine of 32 cores, three times each, with a new cluster each time and the seed 11.

| | 9887434 | b62914d |
| --- | --- | --- |
| `bench commit-path --duration 10s` on 16 cores, commits/s | 18,131, 13,581, 15,837 | 16,133, 15,940, 13,284 |
| its commit p99, ms | 33.2, 73.8, 39.9 | 39.1, 38.3, 75.1 |
| `bench tidewater --scale 0.2 --duration 25s --drain 60s --agents process` on six workers, commits/s | 775, 781, 781 | 780, 784, 784 |
| its commit p99, ms | 32.6, 11.8, 16.7 | 11.3, 14.0, 13.5 |
| its commit p99.9, s | 16.1, 18.1, 13.7 | 27.1, 46.5, 16.2 |
| its slowest commit, s | 66.3, 64.7, 63.7 | 64.9, 60.8, 63.5 |
| its added wait at p99.9, s | 53.2, 49.2, 53.2 | 49.8, 55.2, 53.1 |
| the machine's CPU for both, s | 1,206, 992, 1,028 | 1,016, 1,037, 1,006 |
| the checker | missed shares in the first run | passed all three |

Throughput and CPU are within the spread of either. An earlier comparison, of 2d99703 with a new seed each time, had medians of 18,836 and 18,114 commits a second.

**Commit p99.9 is higher,** as it was then (8.5 to 11.8 s, against 17.9 to 50.6). It is the twentieth slowest commit, among the few that are parked behind long runs.
The slowest commit and the added wait did not change, and the load model gives identical reports for both versions on eight seeds of this scenario.
So the leader's decisions seem not to be the cause. It was not traced further.

Two later commits were compared in the same way. 98d616d [checks for a log that has gone back](bugs/old-lone-sequencer-loses-commits.md), and e7fb89f also [passes a line in one step](bugs/passing-a-line-fills-the-thread.md).

| | 9887434 | 98d616d | 9887434 again | e7fb89f |
| --- | --- | --- | --- | --- |
| `commit-path`, commits/s | 10,514, 16,654, 16,702 | 16,194, 16,774, 17,706 | 14,673, 17,199, 18,970 | 16,538, 17,513, 16,663 |
| its commit p99, ms | 61.7, 32.4, 34.3 | 34.1, 32.9, 34.1 | 47.2, 32.7, 29.0 | 33.5, 31.8, 35.6 |
| `tidewater`, commits/s | 782, 784, 781 | 784, 784, 784 | 784, 784, 784 | 783, 784, 784 |
| its commit p99, ms | 37.2, 9.3, 11.7 | 11.2, 11.6, 9.9 | 23.4, 11.1, 11.6 | 11.3, 12.1, 12.4 |
| its commit p99.9, s | 27.6, 19.6, 21.0 | 18.1, 16.0, 17.4 | 15.9, 18.2, 15.8 | 15.9, 18.1, 27.2 |
| the machine's CPU for both, s | 1,075, 939, 962 | 1,001, 1,001, 991 | 1,040, 939, 953 | 959, 973, 973 |

The host was busy during 9887434's first run of each. The checker passed all twelve. Commit p99.9 ranged from 16 to 28 s in both versions, so the earlier difference may be chance.

The last change of code, ecb156d, also [measures a worker's disk for each run](bugs/full-worker-takes-a-run.md).

| | 9887434 | ecb156d |
| --- | --- | --- |
| `commit-path`, commits/s | 15,002, 18,322, 15,227 | 17,672, 17,173, 17,587 |
| its commit p99, ms | 43.0, 30.7, 40.0 | 31.2, 33.5, 33.7 |
| `tidewater`, commits/s | 784, 783, 781 | 784, 784, 784 |
| its commit p99, ms | 24.0, 12.9, 27.1 | 10.8, 8.7, 16.7 |
| its commit p99.9, s | 22.6, 18.1, 19.4 | 17.4, 26.4, 46.5 |
| the machine's CPU for both, s | 1,012, 994, 995 | 956, 939, 973 |

The host was busier during 9887434's runs, so this shows no gain. The checker passed all six. Commit p99.9 again had its worst run in the newer version.

Not measured: the wait of up to a second after [a quick rewrite in the mount](bugs/make-commits-stale-output.md), which neither benchmark's agents make; [held `sendmsg` calls](bugs/descriptor-reaches-later-run.md);
and [writing bases again](bugs/removed-bytes-stay.md) under `retain`.
