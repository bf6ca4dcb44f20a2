// Package bench replays a trace against a cluster, has the answers checked, and reports.
//
// A benchmark has three phases. Load makes the workspace the trace's initial one. Offer sends the
// runs and records what comes back. Judge checks the record and sums it up.
// When several machines share a trace, each loads and offers a part, and helps the first to read the final state.
//
// Runs are sent as the Go client does by default, so a backlog moves to the durable queue.
//
// # The report
//
// docs/benchmarks.md defines commit latency, added wait and paid passes. Added wait is infinite (null in JSON) for a
// run that ought to commit and does not, and an attempt that was stopped early is paid in full.
//
//   - Commits a second counts those acknowledged within the duration, each moved earlier by its script's own time. So
//     runs that are still thinking at the end count, and a backlog does not.
//   - parked is the part of commits that waited for anything, and levelled the part that waited to keep shares even.
//   - Backlog is the mean number of overdue runs in each quarter of the duration.
//   - Offered late by is how far the tool fell behind its plan. If it is large, use several machines.
//
// A rate of tidewater counts as the headline only if 99.9% of each class lands, no backlog grows in an hour, commit p99
// and added wait p50 are at most 100 ms, added wait p99 is no worse than with --plain-retry, and the agents are
// processes that rerun. A missed condition is not a violation. If no window was saturated, shares were not tested:
// raise --rate.
//
// # Several machines
//
// Run the same command on each load machine within five minutes, each with its own part:
//
//	export BRANCHYARD_ADDR=g1:7431,g2:7431 BRANCHYARD_TOKEN=...
//	branchyard bench tidewater --scale 10 --duration 10m --drain 150s --part 1/4 --meet load1:7500
//
// The other parts send their results to part 1, unencrypted. Only part 1 reports, and only its exit code tells of
// violations. Real-time order is checked within each part. Scale 10 has 58 GB of files before replication, and part 1
// needs 24 GiB of memory. Use a fresh cluster, since the log of any earlier benchmark is read first.
//
// If the load machines cannot reach each other, run --load-only once. Then give each part its own --history and the
// same --start-at, and pass the histories to --check. Their clocks must agree to well within a second.
package bench
