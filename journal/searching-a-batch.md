# Why are batches slow when some changes are bad?

## The problem

[Batches](batches.md) are to land ten times what git's serial queue does, which is 740 a minute on 32 cores, when 2% of the changes fail alone and 4% in pairs.
`checkedruns -changes 500 -batch 128` did not end there in 130 s, set-up included, three times. About 17 cores were busy.

## Where the time goes

One trial had a line printed for each decision of the train: 200 changes to ten packages of this project at 114f150c, seed 5209, two workers, on four cores of a busy machine.
It had no stall, the cores were busy when sampled, and a profile by `ps` showed compilers, linkers, vet and tests. The waiting clients had 3% of the samples.

- **A probe costs far more than a lone check.** A lone one took 1.9 s. With about three checks at once, probes of 1, 2, 8 and 31 runs took 4, 8, 16 and 39 s, as medians. A check [repeats what its changes reach](checks-by-package.md), and runs that were grouped by age reach most packages.
- **So the train takes the workers to be full.** It allows more probes only while each is at most twice as slow as a typical pass, which is a lone one. It allowed two for 33 of the 62 probes, while up to 28 were pending. That was right on four cores. It would do the same on 32, which may be the 17 busy cores. That was not traced there.
- **Pairs cost rounds.** In the model, 500 changes take 40 s with no pairs and 78 s with them. Each half passes its probe, so a large batch of cleared runs fails, and three quarters of it are searched again.
- **The rate of bad changes lags.** A pass counts at once, and a failure only when its run is named. The size of a new probe rose from 31 to 113 during the search.

## The design

A failed batch is split by area, and new probes are drawn by area too. A probe then reaches few packages, and the halves of a pair are likely to meet in one.
If no part of a failed check fails, it has a pair. Only one part may then be in a batch, and once that has landed the others are probed again on the new head.
A cleared batch that fails is searched in the same way. Its first run's later batches are at most a quarter as large, or a check that fails for its size alone would go round for ever.

## Options

These are from the model, with 500 changes, the mix above and batches of 128. Each cell is checks, their seconds in all, and the seconds until the last run ends.

With ten packages, a check that grows with those changed, and cores for seven checks, as the mean of five seeds:

| | |
| --- | --- |
| before | 213, 491, 118 |
| split by area | 268, 527, 121 |
| and draw new probes by area | 279, 483, 116 |
| only keep a pair's parts apart | 215, 495, 117 |
| all three | 247, 412, 97 |
| **and search all of a cleared batch that fails** | 241, 375, 78 |
| only allow four probes at least | 253, 616, 128 |
| only compare a probe with the quickest of as many areas | 249, 620, 125 |
| only count a pending search as a bad change | 211, 493, 123 |

It was a wrong guess that more probes at once would help by themselves. They take more checks, probably since runs that are cleared early go stale as their rivals land.
The last three rows, added to the chosen one in some combinations, gave 76 to 85 s, so none was kept.

With a check of the whole tree and cores for eight, as the mean of eight seeds, none of these got far from 237 checks and 78 s:

| | checks, s |
| --- | --- |
| cleared runs take no others along | 224, 72 |
| a cleared batch goes ahead before it is full | 228, 73 |
| fewer than ten probes at once | 233, 71 |
| a batch is at most twice a probe's size | 231, 77 |
| probe no more once 64 runs are cleared | 234, 80 |
| quarter a cleared batch that fails, and stack the quarters | 260, 117 |

## What it gains and costs

The model, with eight other seeds. Each cell is the checks' seconds in all, and the seconds until the last run ends.

| | before | after |
| --- | --- | --- |
| by package, 500 changes | 553, 132 | 356, 74 |
| by package, 200, one core | 212, 212 | 143, 144 |
| by package, 200, no pairs | 141, 43 | 81, 26 |
| whole tree, 500 | 444, 73 | 450, 70 |
| whole tree, 200, a fifth bad, batches of 32 | 404, 62 | 396, 60 |
| all good, but any check of over 20 runs fails | 179, 47 | 328, 74 |
| all good, but any check of over one run fails | 4949, 1045 | 17445, 2335 |

The last two rows are the cost. Nothing learns that a tenant's batches are too large for its check.

The real trial above ran once each way, with no cold checks afterwards, no abort and no violation. Other tests shared its cores, more so the second time, so the receipts' CPU says more than the rate.

| | landed a minute | checks | their CPU s |
| --- | ---: | ---: | ---: |
| before | 42 | 87 | 573 |
| after | 52 | 90 | 467 |

It has not been timed on 32 cores.

## The limit

**With one bit a check, the target is missed.** At 740 a minute, 32 cores have 2.6 CPU seconds for each landing. The checks alone take 2.4 in their sandboxes, before the agents, the mounts and the cluster.
500 changes would also have to end in 39 s, and the model takes 74.

A check gave the search one bit. [Its output now names suspects](naming-suspects.md).
Asking the workers whether they have idle cores, in place of timing the probes, was not built.
