# The last checks of the fixes since 0.4

All ran on 08c7d27a, on one machine of 32 cores with a load average of 45 to 165. The product changed afterwards only by [the fix that they led to](bugs/snapshot-run-lands-under-the-old-policy.md), and by [undoing the change that caused it](bugs/snapshot-cannot-land-after-a-policy-change.md).

| check | result |
| --- | --- |
| The simulation, 10,000 seeds from 8800000 | Passed |
| The audit, `-seed 60918 -faults 60 -load full` | 30,394 runs, of which 28,256 committed. `verify` passed. Only promise 4 was broken: 1,750 of 1,885 windows were short, the worst at 0%. The machine's own overload was not told to the judge |
| Eight loads with 187 faults and restarts, recorded and checked by a model that wrote none of the code | 18,923 runs. No acknowledged commit was lost, and no run lost more than five conflicts. One race broke promise 2, and is fixed. Shares were not judged by the exact rules |
| `chaos --seed 60917` | 43,909 commits. Only shares were violated, 50 times |
| The end-to-end tests with `-race` on two cores | Passed, in 48 minutes |
| A rolling upgrade of 12 nodes from 0.4, under load | `verify` passed |

The recorded loads left these unexplained or unfixed.

- Under `retain`, `logs` of an old run failed 69 times with `out_of_range`, where it should say that the output is gone.
- Commits stopped for 6.1 s, and in a later load for 5.5 s, while a zone was paused. Four times they waited 8 to 11.5 s behind reservations, once of a run whose worker was cut off.
- In an earlier load, a store stayed `stalled` for two minutes after a cut had healed.
- Under systemd's `MemoryHigh=700M`, a worker whose run wrote 900 MiB of scratch held 699 MiB, and failed the trial's next reading, which allows 700. That happened twice. Release 0.4 held 695 and passed, once. The other tenant's runs landed each time. It was not traced.
