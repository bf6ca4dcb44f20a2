# A wide `--reserve` was killed for two commits

**Who found it.** The [reviewer of changed tests](../review-of-changed-tests.md), a model that wrote none of the code.

**How it showed.** A tenant had landed all but two of 250 commits. The holder that parked those two was killed after a second. The audit had been changed to accept that.

**Cause.** A second without a commit counted as a lost share, whatever the tenant had landed before. Only holders of up to 64 files were spared, and only on a cluster with room.

**Fix.** `costsShare` decides for every holder with `--reserve`. The parked commits must be a sixth of what their tenant asks for. A holder that is spared is aborted once it is overdue.
The audit again accepts no kill for fewer than 20 commits.

**Cost.** A few commits behind a wide holder now wait for 10 s or more, where they waited for one.

**What was tried, and not kept.** Sparing every holder on an otherwise idle cluster. A tenant with 30 commits a second then lost all 300 of a window to a run that slept on the whole tree, and three tests of `shares_test.go` failed.
So a holder of a directory or over 64 files is still killed there, if it parks 20 commits that are a sixth of a tenant's demand.

Sparing it until a commit has waited for 8 s was tried too. Four tests then fail, since they ask for the kill before a fifth of a window's commits are late: the same three, and "arrivals pile up".
The promise asks for less, because a share is a part of what lands. But the leader would also have to weigh the window's mean pace for such holders, and those tests would have to be judged again.
**So that case is open.** `TestKnownAWideHolderIsKilledOnAnIdleCluster` shows it.

A holder's width is taken once, when another tenant first waits for it. One that grows later is treated as narrow, which only spares it on an idle cluster. That was left as it is.

**Tests.** `TestAWideReserveIsNotKilledForTwoCommits` and the audit's `TestNoRunMayBeKilledForStoppingAFewCommits`.
Five cases of `TestSharesOutrankReservations` asked for a kill where no share was lacking. They now ask that the parked commits land. A new one asks for the kill where another tenant goes on meanwhile.
