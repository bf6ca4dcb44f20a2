// Package fairness judges the promise of fair shares, as docs/guarantees.md states it.
//
// It is the only reading of that promise: benchmarks, fault trials, the audit and simulations describe
// their runs to Judge. It reads no clock and knows nothing of how the product schedules.
//
// # Rules
//
// Windows last 10 s, and slide by 0.1 s.
//
//   - A window is judged if demand for commits or for CPU, backlog included, is 5% over what was delivered.
//   - A commit is due from its run's arrival plus its think and burn time, doubled after a conflict, until its receipt.
//     CPU falls due evenly over that time. A run that was refused, or queued for over 0.2 s, takes at least its
//     tenant's mean time. A refusal counts for 1 s. An agent that fails or loses its worker is owed no commit.
//   - Turns that an agent repeats after a refresh are think time too, in a run of one attempt, up to one more pass.
//   - A share is what an ideal server gives, which starts from the real backlog and divides each 0.1 s of deliveries by
//     weighted max-min. It runs at the cluster's real pace and at the window's mean pace, and the greater counts.
//   - Commits count by cost. An attempt that lost to its own tenant counts as received, as CPU and as a commit. One
//     that lost to another tenant counts for nothing.
//   - A judged window also fails if the cluster is nearly idle: both commits and CPU are under 4% of the demand, or of
//     the capacity if that is less. Listed faults waive this.
//
// # Allowances
//
// A shortfall is excused in these cases:
//
//   - The other resource: A tenant that got 95% of its share of a full resource, and wanted more, is not owed the other
//     for runs that are still computing. Full means 90% used, or the fuller. Without --cores and --commit-capacity,
//     each capacity is the trial's best window, and only CPU can be full.
//   - Whole commits: A commit is due 5 ms later for each unit of cost. A tenant may lack one unit, or the part of an
//     earlier commit that its weight had not yet earned.
//   - Outages: Nothing is owed, and runs' clocks stop, while there is no majority, and for 1 s after that or a leader's
//     loss. chaos and the audit do not excuse a run that landed during the outage.
//   - One file: Runs that rewrite one file with no merge rule fall due in turn, 0.2 s apart, and tenants alternate by
//     weight.
//   - Late shares: A share that falls mostly in a window's last second is left to later windows.
//
// A receipt has one CPU time for all attempts. So the checker divides it among them, spreads each part evenly, and
// dates a lost attempt by the latest commit that it lost to.
//
// Windows that overlap a slowed node or network, or the loss of a fifth of the workers, are judged at the real pace
// only. No other fault changes what is owed.
package fairness
