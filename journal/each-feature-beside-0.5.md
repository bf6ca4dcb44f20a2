# Each feature, timed beside 0.5

A script that was written for this trial timed 51 steps on a small and a large input, and checked each answer against a model. Release 0.5 and b71de1d1 took turns on 32 idle cores, with four fresh seeds and a new default cluster each time. No answer was wrong.
The large input has 15,000 files and one of 32 MiB. Its runs write 2,000 files, its clients read 12 MiB, and its campaign has 500 runs. These are medians of the four, in ms.

| | small: 0.5 | now | large: 0.5 | now |
| --- | ---: | ---: | ---: | ---: |
| `up` | 406 | 516 | 391 | 449 |
| `import` | 191 | 200 | 4,071 | 3,622 |
| `run -- true` | 28 | 31 | 28 | 30 |
| a run that writes many files | 35 | 39 | 425 | 460 |
| **a cluster's first three checks** | **57** | **118** | 528 | 577 |
| a later check, which fails | 45 | 56 | 42 | 49 |
| `search` | 39 | 46 | 66 | 73 |
| `branch commit` | 26 | 32 | 125 | 105 |
| a snapshot | 38 | 47 | 46 | 54 |
| `apply` | 29 | 34 | 85 | 99 |
| a campaign | 138 | 135 | 575 | 611 |
| `ls` | 19 | 24 | 40 | 39 |
| `export` | 32 | 48 | 673 | 691 |
| `export --git` | 120 | 140 | 4,506 | 4,736 |
| `verify` | 45 | 44 | 1,064 | 970 |
| `backup` | 98 | 117 | 2,477 | 2,440 |
| `restore` | 535 | 689 | 4,154 | 4,276 |
| a run from Go, Python, TypeScript | 7, 9 | 8, 10, 11 | 8, 10 | 8, 10, 11 |
| a read from those | 1.5, 2.4 | 1.7, 3.1, 4.1 | 51, 235 | 49, 129, 138 |
| `verify --since` | | 26 | | 72 |
| `mirror --once`, with its first clone | | 490 | | 6,976 |
| `archive`, until it confirms the head | | 96 | | 1,134 |
| `restore --from` | | 633 | | 3,383 |

On large inputs the two are within about a sixth of each other, except that Python reads nearly twice as fast. On small ones most commands take 3 to 10 ms longer. **Neither gap below was closed.**

- **The worst is 60 ms on a new cluster's first checks.** It seems to be paid once by each worker, since the large input adds about as much. On a busy machine, 27 later checks took 53 to 98 ms, against 60 to 109 in 0.5. What a worker does then was not traced.
- **Every command starts more slowly.** The program has grown from 77 to 95 MB, and initialises 326 packages where it did 280. No new one makes over a tenth of those allocations.
