# What the fixes cost

9887434 and 2d99703 ran alternately on one otherwise idle machine of 32 cores, three times each, with a new cluster and seed each time.
2d99703 had a threshold of 100 reads for [reserving](bug-hundred-reads-hold-nothing.md), which is 128 again. It was not measured after that.

| | 9887434 | 2d99703 |
| --- | --- | --- |
| `bench commit-path --duration 10s` on 16 cores, commits/s | 17,705, 18,836, 19,598 | 17,789, 19,068, 18,114 |
| its commit p99, ms | 32.5, 30.3, 28.1 | 31.0, 28.1, 30.8 |
| `bench tidewater --scale 0.2 --duration 25s --drain 60s --agents process` on six workers, commits/s | 776, 781, 781 | 778, 791, 788 |
| its commit p99, ms | 23.5, 8.0, 15.3 | 13.1, 15.8, 18.9 |
| its commit p99.9, s | 9.8, 8.5, 11.8 | 50.6, 46.9, 17.9 |
| the machine's CPU, s | 893, 683, 699 | 726, 745, 769 |
| the checker | missed two tenants' shares in the first run | passed all three |

The commit path's median is 4% lower, within the spread of either. `tidewater` took about 7% more CPU, by the medians.
**Its slowest commits wait much longer.** The cause was not traced. The likeliest are that holders give way less often since shares
[divide only what was delivered](bug-long-runs-killed-beside-flood.md), and the lower threshold.
