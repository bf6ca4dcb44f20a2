# Last checks: old data, a rolling upgrade, and the README

A model that wrote none of the code tried cfb85598 with scripts of its own, on a busy machine. It found no loss and no wrong commit, and [one small fault](bugs/submit-exits-0-before-a-failed-check.md) that 0.5 has too.

## Data and backups of 0.1 to 0.5

Each release's own program made a cluster of random data: about 580 paths of up to 30 MB, links, modes, all four merge rules, context, counters, mailboxes, tenants, tokens, kept changes and a git import.
From 0.2 it had an open branch's commit too, and from 0.4 a paused campaign, a snapshot, an image and git history. The nodes of 0.1, 0.3 and 0.5 were killed, and the others stopped.

| what was compared with the old program's answers | differences |
| --- | --- |
| The opened folder: files from outside and inside a run, typed values, settings, the log, three old versions, 20 or 21 runs' receipts, output and diffs, and the trees of `export --git` | Only diffs of binary files, which 0.1 to 0.3 did not print and 0.4 printed with one `index` line fewer. Fields that a release lacked were not compared |
| The restored backup: the same, without history | Secrets are gone and versions start again, as documented. An image's time is that of the restore. Backups of 0.4 and 0.5 add the context key `git-restored/0` |

All ten clusters then took merging runs, receives and a second import, enforced their tenants' settings, and passed `verify`. Queued runs and snapshots landed once, and so did kept changes in the opened folders.
Ids of runs, dry runs, applies, reverts and imports of each release gave the same exit codes after the upgrade, and landed nothing again.

Each program from before 0.5 was refused 17 commands against the opened cluster, which stayed the same. Its `up` was refused and changed no byte of a store or sequencer. `upgrades/older-releases-are-refused` also passes with 0.2.

## Rolling upgrades from 0.5

Nodes were restarted in the changelog's order, shuffled within a role. The command line and the Python package stayed 0.5's.

| load | seeds | result |
| --- | --- | --- |
| The recorded load of [the final check](final-check-of-0.6.md), on 15 nodes in three zones | 15625, 23737 | 3,092 and 2,928 runs. The checker reported 488 and 493 changed receipts, and nothing else |
| 21 kinds of work, each compared with its own outcome before the first restart | 10607, 17381 | 734 and 592 pieces of work. Exit codes, receipts' outcomes and reasons, and reruns were those of 0.5. No effect was lost or doubled, and `verify` passed |

Each changed receipt differed only in `dry_run`, `waited_before_us` or `checks`, which a gateway of 0.5 leaves out of its JSON. No run that was first reported after the last restart had one. Without those three fields both records pass.
A third seed, 22532, ran 3,384 runs under `retain 300`. Without those fields its only problems were two `logs` that failed with `out_of_range`, which is a [known issue](../docs/known-issues.md).

The second load had a required check that passed or failed, with `submit`, `--repair`, `--auto-apply`, open branches and forced conflicts. It also imported folders and repositories twice, behind a reservation, and through a proxy that dropped 107 replies.
In its first seed the tenant was not allowed `--auto-apply`, and the script looked for git imports under the wrong message. Those were counted again from the log.

Its one surprise was an agent that sometimes saw `submit` exit 0 before a failed check. That first looked new, since it had not come up before the first restart, but 0.5 does it about as often.

## The README on two cores

On a clean checkout, `go install` took 92 s with a partly warm build cache, and `demo` 13 s. `doctor`, `up`, `run` and `down` worked as written. So did an import of `golang.org/x/sync`, a run of its tests, `export --git` and `verify`.
The README's `go test -race` took 60 minutes, of which `e2e` had 57, so its limit is now three hours. One test failed, as it did on any machine: a run's `mend` was not refused during an upgrade. That was fixed in 2a818584, and the two cores were not tried again.

## The simulation and `chaos`

These ran after the last change to the product.

Of 10,000 seeds from 8410000, one failed, by [a fault of the simulation](bugs/simulated-copy-shows-no-progress.md). With that mended, 10,000 from 8620000 passed.

`chaos --seed 8631` had each of its 57 faults once, with 48,060 runs on ten cores. It found no wrong answer and no lost commit, and `verify` passed. **It failed on shares:** 302 of the 304 saturated windows were short, of 6,071 in all, and the worst was at 0%.
The worst ones began between 547 and 576 s, after workers had been lost three times in a minute. The median run then waited 10 to 30 ms, but some were parked, or waited for their turn, for 30 s and more. That fits [a long holder that has lost its worker](onsets-and-stored-backlogs.md), though the holder was not identified.

## Not tried

Data from before 0.5 under `retain`, stores of gigabytes, faults during an upgrade, and separate machines.
