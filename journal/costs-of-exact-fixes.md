# What the exact fixes cost

Commit f93ec79a beside release 0.6, in turn, three times each, on an otherwise idle machine with 32 cores. The cluster is that of `branchyard up`, and the workspace has 50,000 small files.
Times are in milliseconds through the command line, as the median and the range. A run's is a tenth of ten in a row. The commit also has batches, archives and the other work since 0.6, so no row is one change's cost.

| | 0.6 | now |
| --- | --- | --- |
| a folder's first import | 556 (489 to 620) | 1,138 (991 to 1,143) |
| its export | 820 (702 to 848) | 934 (927 to 1,126) |
| importing one edit from that | 1,017 (985 to 1,134) | 1,490 (1,419 to 1,570) |
| a run that writes one file | 45 (41 to 76) | 61 (60 to 62) |
| `git status` | 130 (125 to 140) | 157 (155 to 173) |
| `git commit -a` | 113 (107 to 122) | 133 (122 to 141) |
| a new branch, a commit, `checkout main` and `merge` | 323 (282 to 351) | 1,609 (1,431 to 1,766) |
| a checked run whose set-up left 1,000 files in `/cache` | 73 (63 to 74) | 177 (159 to 196) |
| `bench hot-files --rate 300 --duration 6s --agents mount`, commits a second | 154 (151 to 169) | 231 (175 to 256) |

The two largest are meant. A command that may check out a commit now sees the whole tree, and each check gets a plain copy of `/cache`. The 16 ms of a plain run were [traced later](inside-an-attempt.md#a-one-line-command).
