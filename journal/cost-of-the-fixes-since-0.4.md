# What the fixes since 0.4 cost

fd003297 and 436ed8de ran in turn, three times each, on a machine of 32 cores that did nothing else. Each had a fresh local cluster with six workers.

| | fd003297 | 436ed8de |
| --- | --- | --- |
| `bench commit-path --duration 10s`, commits/s | 15,743; 19,793; 20,610 | 17,182; 20,080; 15,113 |
| `bench tidewater --scale 0.05 --duration 10s --drain 20s --agents mount`, commit p99 in ms | 22.0; 22.0; 21.7 | 21.9; 21.8; 22.2 |
| its added wait p50, ms | 47.8; 37.4; 35.5 | 38.5; 37.8; 36.6 |
| its CPU for a commit, ms: workers | 24.5; 18.4; 17.2 | 21.2; 20.7; 20.6 |
| sequencers | 3.39; 3.55; 3.24 | 3.78; 3.80; 3.68 |
| stores | 4.01; 4.22; 3.88 | 3.60; 3.69; 3.64 |
| gateways | 1.44; 1.09; 1.03 | 1.19; 1.17; 1.16 |

The commit path's median fell by 13% and the workers' CPU rose by 12%, but both lie within 0.4's own range. The sequencers' CPU rose by 11%, outside it.
Deleting the timers' slack and the huge pages is the likely cause. No fix was timed alone.

These agents use no git, refresh, check, campaign or image, so those fixes' costs are not in the table. [Cold checks](cold-checks.md) cost far more than anything here.

## With the fixes to memory, stores and health

The same trial again, once nodes counted their bytes, gateways probed each other and every sandbox had an encrypted volume.

| | fd003297 | c543da4e |
| --- | --- | --- |
| commit path, commits/s | 15,599; 18,117; 16,294 | 16,114; 13,903; 17,465 |
| tidewater, commit p99 in ms | 62.3; 21.9; 23.0 | 22.0; 21.8; 21.7 |
| its CPU for a commit, ms: workers | 28.5; 20.3; 23.9 | 22.7; 21.5; 24.0 |
| sequencers | 4.06; 2.97; 3.73 | 3.65; 3.55; 4.02 |
| stores | 5.21; 3.60; 4.82 | 3.53; 3.34; 4.09 |
| gateways | 1.68; 1.25; 1.48 | 1.16; 1.18; 1.32 |

The host kept the machine waiting during 0.4's first and third runs, and the other's second. So this shows no large cost, and could hide one of a fifth.

## With claims and tentative attempts

The host was quiet this time. The commit path's figures were not captured, and the fixes to git and to full stores are not on this path.

| | fd003297 | ebd2d5eb |
| --- | --- | --- |
| tidewater, commit p99 in ms | 21.9; 22.5; 22.1 | 22.2; 21.8; 21.8 |
| its added wait p50, ms | 43.5; 36.5; 35.0 | 42.9; 41.4; 40.6 |
| its CPU for a commit, ms: workers | 17.2; 13.2; 13.0 | 21.9; 21.3; 20.8 |
| sequencers | 3.45; 3.12; 3.04 | 3.83; 3.74; 3.71 |
| stores | 4.84; 3.62; 3.38 | 3.79; 3.94; 3.72 |
| gateways | 1.36; 1.08; 1.03 | 1.22; 1.19; 1.22 |

**Workers take 61% more CPU for a commit, and sequencers 20% more,** by the medians. The workers' figure has been about 21 ms in all three trials, and only 0.4's has varied, so the earlier ones probably hid this cost. It has not been traced.

## All of the fixes

The same trial, with `--seed 48211` for `tidewater`. Only the second pair had a quiet host: it kept the machine waiting for 7 and 33 s of CPU, and for 100 to 200 s in the other four runs.

| | fd003297 | 08c7d27a |
| --- | --- | --- |
| commit path, commits/s | 10,679; 18,386; 14,526 | 10,082; 17,438; 11,421 |
| tidewater, commit p99 in ms | 22.6; 21.7; 22.8 | 22.2; 21.9; 23.5 |
| its added wait p50, ms | 38.5; 36.5; 44.2 | 72.8; 43.0; 74.9 |
| its CPU for a commit, ms: workers | 15.9; 14.3; 18.0 | 27.5; 23.0; 27.9 |
| sequencers | 3.82; 3.38; 4.29 | 4.93; 4.17; 5.24 |
| stores | 4.03; 3.85; 4.98 | 4.47; 4.38; 5.06 |
| gateways | 1.28; 1.18; 1.35 | 1.73; 1.32; 1.62 |

**By the medians, workers take 73% more CPU for a commit, sequencers 29% more, and the commit path lands 21% fewer.** In the quiet pair those are 61%, 23% and 5%.
