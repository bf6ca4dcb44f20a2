# Small bodies: in the log, or staged

A body in the log saves its run a round trip and a sync. But it passes through the one leader, is synced by three
sequencers, and then sits in the stores' rows, where compaction rewrites it. Both ways are built: `up --inline-bytes N`
sends bodies of up to N bytes through the log.

`commit-path` writes three bodies of 2 KiB a commit. Each pair below is one trial each way on 16 cores, with 512 agents.

| pair | way | commits/s | commit p50 / p99, ms | µs a commit: sequencers | stores | workers |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | staged | 7,361 | 21.4 / 43.5 | 234 | 616 | 527 |
| 1 | in the log | 8,026 | 13.4 / 32.3 | 313 | 620 | 362 |
| 2 | staged | 13,671 | 11.9 / 20.9 | 145 | 345 | 311 |
| 2 | in the log | 11,350 | 10.4 / 26.5 | 236 | 476 | 292 |
| 3 | staged, 1,024 agents | 14,026 | 12.1 / 20.5 | 129 | 305 | 289 |
| 3 | in the log | 13,767 | 8.5 / 16.1 | 184 | 376 | 235 |

**Bodies are staged by default.** The log's way has the lower median latency and no clear gain in throughput. It costs
the sequencers 34 to 63% more in every pair, and they are the one role that more machines do not relieve. The trials
lasted 4 or 5 s, which flatters it, since little compaction had begun.

Empty bodies, output of up to 256 bytes, and up to 32 KiB of files from an attempt that holds reservations always travel
in the log. Others wait for that attempt, so there the saved sync matters most.
