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
package chaos
