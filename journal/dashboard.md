# A dashboard that works while the cluster is busy

The first dashboard was tried in Chromium under load and under faults, and failed in three ways. It reloaded every 2 s, which wiped
typed text and the focus. It advised `lines` for any file with an unknown name, which changed nothing for appends (37 conflicts before
and after). And it took rates from samples made while someone looked, of only what that token could see, so the first view showed 0
and every tenant had 100%.

## Updating in place

The pages had no script, because they show what agents wrote. They still are rendered and escaped only on the gateway. One file of
80 lines fetches the page again and changes the nodes that differ, and the content security policy allows no other script.

Not built: replacing `main` whole, which loses the focus and unfolded logs; and rendering JSON in the browser, which would be a
second place to escape text. A row with the focus stays even after it leaves the list, or a keyboard could not reach a busy one.

## Advice

Which rule helps depends on the edits, and the lost attempt's edit is not stored. Storing it would add a write to every abort, for a
page that is seldom open. So the run's final edit stands for it, though that has a later base:

| rule | the conflict is spared if |
| --- | --- |
| any, when the loser only read the file | the rule understands the winner's edit, and readers tolerate |
| `append`, `keys`, `changelog` | it understands both edits, and the loser's reads no entry that the winner's writes |
| `lines` | the loser's edit merges with the undoing of what it lost to |

The last is wrong when a change is made twice or toggled, since equal sides merge. Both cases are ruled out by name. A test compares
the verdict with merging the two edits that really met, on 1,400 generated races in each run.

Twelve shell agents at once on a local cluster, before and after adding the advised lines to the policy, one trial each:

| agents | advice | conflict aborts before | after |
| --- | --- | ---: | ---: |
| append with `>>`; the same after reading the file; rewrite it with a line added | `append` | 11 each | 0 each |
| three append, nine only read | `append`, readers tolerate | 20 | 0 |
| set different keys in `key=value`; in `package.json` | `keys` | 11 each | 0 each |
| add an item under a heading | `changelog` | 11 | 0 |
| change lines that are apart | `lines` | 11 | 0 |
| rewrite a binary file; increment a number in a file | no rule helps | 11 each | |

I expected those that read before appending to conflict still. They do not: a rule excuses a run's read of a file that it edits.
The advice cannot see a clash between a manifest
and its lockfile, and has no verdict while all of a path's losers are live, unless the winner appended.

## Figures

A share needs the whole cluster's totals, which a tenant's token may not fetch. So the gateway computes it, in `GetActivity`.
It samples the leader's totals every 2 s whether or not anyone looks. Counting receipts instead would need no sampling, but a minute is
over a million receipts at 20,000 commits a second, and a long run's CPU would show only when it ends. A new leader counts CPU
afresh, so the steps around an election count only commits.

Commit latency cannot be in a receipt, which is part of the commit. A gateway sees it only for its own attached runs. Workers see
all of it, so each keeps a minute's histogram for each tenant, and a gateway asks up to 32 of them.

With `tidewater` at scale 0.01 (39 commits a second, 41 tenants), the overview took 39 to 117 ms in six fetches.
It was not measured at full scale.

## A time for `--since`

Stamps come from the leader's clock, so they need not rise with versions. A binary search would then pick any of several boundaries,
and testing each commit's stamp would undo commits that are not consecutive. Walking back to the first earlier stamp gives one answer,
and never takes a commit that `log` shows as older. It costs a scan of the commits since then, which a revert makes anyway.

## When a rule is offered

For a contended file, the dashboard tries each [merge rule](../docs/merging.md) on the edits of up to six of its conflicts, and shows the best
as lines to add at the end of the policy. Those keep the file's `check` and `readers`.

A rule lands what a run first wrote, where a conflict would have let it think again. So the dashboard compares each lost attempt with
the run's last. It offers no rule if a run then wrote something else, or left the file alone. `append` and `changelog` merge any
two additions, so it offers them only once it has seen a run whose addition did not depend on the winner's. For `append`, that run must also not have read the file.

## What no race can show

`[ $(stat -c %s f) -ge 1000 ] || echo x >> f` was advised `append`, which lets the file pass its limit. Below the limit, that agent
makes the same edits as one that has none, so no test of past races can tell them apart. The same holds for `lines` and `keys`, as with
"turn my flag on unless three are on".

| option | verdict |
| --- | --- |
| offer a rule only for runs that learnt nothing of the file | On paper: the kernel gets the size with every lookup, so the mount cannot tell `stat` from `open`. And `sed -i` on a changelog always reads it |
| add a `check` that bounds the file to the sizes seen | On paper: every later addition would fail it |
| **advise `--reserve`, and put the rule behind a question** | Chosen. A reservation excuses no read, so it is safe for any agent |

With the advised flag, four such agents at 996 bytes leave exactly 1,000, with no abort. The price is that they run one at a time.
A rule is still the operator's declaration, and is wrong if they answer the question wrongly.
