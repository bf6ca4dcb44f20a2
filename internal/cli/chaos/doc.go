// Package chaos injects seeded faults into a local cluster of real processes under load, and checks
// that they cost only time.
//
// A seed fixes the load and the order of the faults. Real processes do not repeat their timing, so
// a failure keeps the cluster's folder, with every node's log and the clients' history.
//
// Every connection between nodes passes through a proxy. The load is tidewater, wide-commits, scramble and 40 tiny runs
// a second. These are the actions:
//
//   - kill: SIGKILL, and a restart. kill:all kills every node at once.
//   - kill, pause or isolate of a zone: The same, for every node in one of three zones. outage:zone keeps them dead for
//     45 s, so that with --stores 6 their shards are copied.
//   - crash-loop: A worker is killed four times, 3 s apart.
//   - preempt: A worker gets SIGTERM, and SIGKILL up to 2 s later.
//   - pause: SIGSTOP for 13 s, which outlasts every lease.
//   - isolate: No traffic either way for 13 s. isolate:minority cuts off the leader with one node of each other role.
//   - mute, deafen: Nothing that it sends arrives; nothing that is sent to it arrives.
//   - delay: What it sends takes 20 to 300 ms longer.
//   - empty-disk, old-disk: It restarts with no data; with a copy from before its latest commits.
//   - hung-disk: Its syncs do not return for 13 s, or a store's for 45 s. Not for gateways and workers.
//   - damage, truncate: It restarts with a sector inverted in three files; with three files cut short. Not for gateways
//     and workers.
//
// Without --overlap, each fault is healed and every replica catches up before the next. There are three kinds of
// violation besides those of package checker:
//
//   - recovery: The majority did not commit during the fault, a node stopped by itself, or the cluster did not settle
//     in 90 s.
//   - lost_run: A run failed or started again though its worker was sound, or did not when only its worker failed.
//   - verify: verify failed afterwards, or a damaged store did not scrub and mend itself within 90 s before that.
//
// A killed process keeps its unsynced writes in the kernel's cache, so this does not test power loss. Nor does it fill
// or slow a disk, or move a clock. The simulation and the audit do.
package chaos
