# Known bugs that were tried, and not changed

A model that also wrote the fixes tried these. The labels are those of the list that the testers had.

| label | what was found |
| --- | --- |
| K1, a commit lost after power losses | The audit, on loop devices, cut the power of four sequencers in turn and then emptied the leader's disk, twice, and did so once more after a blackout. All 19,563 commits replayed. It missed shares. One run |
| K3, `RWF_NOAPPEND` | On Linux 7.3 the write lands at its offset. It did not show |
| K8, an export after `restore` | A backup has no history to compare a tree with. A commit is trusted only if it has an origin's trailers and the exporter's own committer, which git replaces on any rewrite. Only a deliberate forgery passes. Not changed |
| K12, Raft's panic on a damaged entry | By reading, the process ends either way, and the next start sets the log aside, which is what the manual says. Not shown |
| K19, 200 searchers | `searchload -files 100000 -think 20s`: all 200 landed at the first attempt within 25 s, beside 25,380 other commits. One run |
| K31, weakened checks | `TestSharesOutrankReservations` has its old cases again. The test of absence covered a throttle that no longer exists. The corpus rescues 30 merges and not 45 because the rest need a check, with which it rescues 56 |
| K13, a worker killed with its launcher | Nothing stayed in FUSE. One try |
| K15, K18 and K32 | Shown, and left: [the import](bugs/import-published-in-one-step.md), [the old command line](bugs/old-node-remove-hangs.md), [the judge](bugs/judge-is-lenient.md) |
| K16 and K17, slow stores | Left: [the log](bugs/log-outgrows-a-slow-replica.md), [throughput](bugs/slow-stores-collapse.md) |
| git: `subtree add`, an index of version 4, `stash push -u -- DIR`, and `read-tree -mu` or `rebase --autostash` over an untracked file | Each gave what a clone gives. One try |
| K20 | A stated limit |
| Another sender of an id is refused, and the first request lands | By reading, the refusal is true when it is given, and the refused request never runs. Its sender sees the same if the other request is first sent just after. Not changed |
| A client of 0.4 misses a conflict's reply | By reading, a repeated call gets the conflict again, so it takes a client that dies or gives up, and then commits anew. The worker cannot tell that from one that heard. Refusing every `Commit` without `confirms` would end old clients' open branches during the upgrade. Not changed |
| `upgrade.NeededBy` | It is what refuses a gateway of 0.3, which would ignore `--auto-apply` and land the run unchecked. Asking before every run would cost each command a call. Kept |
| K24, long runs beside a flood | `bench tidewater --scale 0.1 --duration 60s --drain 240s --seed 73117` on six workers, while another tenant kept 300 spinning dry runs in flight. All 23,888 runs that ought to land did, and no share fell short. Only 3 were long and 5 wide, and the flood committed nothing. One run |

It also ran seeded comparisons on a real cluster, and found no fault with them:

| comparison | size |
| --- | --- |
| file operations in runs, with `apply`, `revert`, `diff`, `export` and `restore`, against a disk | 20 seeds of 150 steps. Two differed, both where `cp` copied a directory into itself, which depends on the order of names |
| six runs at once, against their replay in commit order | 24 seeds of 50 |
| imports and exports, against `git merge` | 28 seeds of 250 |
| git in a run, against git | 24 seeds of 120. Besides what the manual lists, [`mv` and `rm` differed](bugs/mv-and-rm-accept-too-much.md) |
| open branches that repair, beside runs on the same files, against the sum of their work | 70 s and 2,315 commits |
| an open branch that loses a new file at each commit | once. It lost four times, and its rival then waited for it |
| searches of 30,000 files while three of four stores were replaced | 470 runs |

An open branch does not move off a stopping worker during a check, but loses nothing by that. The worker waited: one branch landed, one kept its changes after a failed check, and one moved with its `/tmp` after a conflict. One try each.

`revert --all-of` can conflict on a marker after a chain of reverts. By reading, that is right: another tenant has undone the same commit again, and undoing it twice would subtract twice.

150 Python threads that each read a file of 15 MB took 7.8 GB, while each gateway stayed under 0.5 GB. With two copies fewer they took 4.9 to over 7 GB. A lock around the decoding did not help.
## Leads about the stores

| lead | result |
| --- | --- |
| `verify` hangs on a stalled store | Not for a paused one: it named the store and ended in 2.5 s. A hung disk was not tried |
| a store stays `stalled` after cuts heal | Not for good. After two patterns of cuts among five stores, each of 100 s under load, all were up in 17 and 19 s. By reading, one whose copy stalled is kept from new shards for up to 4 minutes, and shows as `stalled` meanwhile |
| a failing copy stops all collection on its sources | By reading, only that shard's, and not on a low disk |
| a leaver that rejoins and is given up drops its shard early | [Fixed](bugs/rejoining-leaver-drops-its-shard.md) |
| one low store keeps its shards while a majority has room; a piece with no sound copy fails its shard's copy | Both are open. The fix of [the first](bugs/one-low-store-keeps-its-shards.md) was undone, and [the second](bugs/lost-piece-stops-a-copy.md) has none |

## Leads about the queue

| lead | result |
| --- | --- |
| a cancelled campaign says that it is done before its last receipt | It does, on purpose, and no answer is wrong. With 20,001 lines, `receipt` and `run --id` of the last ones said `cancelled` at once, and `retry` waited. Only `runs` lists them later |
