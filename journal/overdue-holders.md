# Overdue holders

This amends [who-a-run-lost-to](who-a-run-lost-to.md).

## The problem

0.3 aborted any holder that had stopped another tenant for 10 s. That sent runs which really need 12 s to the token, and their p99 to 1,812 s, so 4c5106f4 deleted the rule.
A hung holder could then stop a tenant until its time limit, as `TestKnownAHungHolderStopsAnotherTenant` showed.

## The options

- **A fixed time,** as in 0.3. Any figure is too short for some run.
- **A multiple of the run's longest earlier attempt.** Doomed attempts are stopped early, so a run of a minute may have lost after 0.2 s. It would be aborted again and again while its allowance grew. We did not build it.
- **A multiple of the rest of the run's age, once an attempt has run to its end.** We chose this. The rest of its age is at least as long as that attempt, and needs no new state, so a new leader knows it too.
  It includes waits, which errs on the side of the holder.

An attempt is overdue after 10 s and twice the rest of its run's age. That matters only while a tenant has 20 commits held up and has landed nothing for 1.6 s.
The holder is then aborted. A sixth attempt can only be killed, which the promise allows only for a share, so its tenant must also be getting ahead.

## Results

In the ledger's tests, with all of a tenant's 30 commits a second parked behind a hung holder:

| the holder | before | now |
| --- | --- | --- |
| a fifth attempt, while nothing else lands | did not yield in 11 s | yields within 11 s |
| a sixth, while its tenant lands 5 commits a second | did not yield in 11 s | yields within 11 s |
| either, after earlier attempts of 7 s | | yields after 12 s and within 18 |
| a sixth, while nothing else lands | does not yield | the same |
| a second, of a run that has never reached its end, while nothing else lands | does not yield | the same. The rule of 0.3 covered it |

The last two were [fixed later](bugs/hung-holder-stops-another-tenant.md). The load model's reports are the same byte for byte with and without the rule:

| mix | p99 of added wait, s |
| --- | ---: |
| `coding-agents` at 0.05 for two hours: reruns, refresh | 1,417, 112 |
| the same with `drift`, at pace 0.05 | 1,501 |
| `tidewater` at 0.2 for five minutes | 25.2 |
| `hot-files` at 0.02 for a minute: `both`, `none` | 0.6, 53.8 |
| `long-branches` at 0.1 for ten minutes | 40.1 |
| `-mixes 30 -seed 81000 -scale 0.03 -duration 3m -shares` | every run landed |

Modelled runs think equally long in each attempt. A real agent whose attempt takes over twice as long as all its earlier ones together would be taken for hung.
