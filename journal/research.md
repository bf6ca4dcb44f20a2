# What the research settled before any code

The figures here are the research's, taken with throwaway programs on a busy 32-core virtual machine. They chose
the starting point. Where we measured again, the entry named in the last column has our numbers.

| Question | Options, with what was known | Chosen | Revisited in |
| --- | --- | --- | --- |
| How to validate | Test reads against the write sets since the fork (cost grows with age); partitioned resolvers (false conflicts); one table of last-changed versions (one lookup for each read) | One table in the leader's memory. 80,000 Pebble lookups a second would have taken 0.6 to 1 core of a serial validator | [validator-table.md](validator-table.md) |
| Which Raft | etcd raft (no I/O, maintained); dragonboat (untagged, tied to a 2022 Pebble); hashicorp/raft (owns its goroutines, so cannot be simulated) | etcd raft | [sequencer-threads.md](sequencer-threads.md); no other library was tried |
| A voter with an old disk | Plain Raft lost an acknowledged write with no error when the research tried it. A boot counter misses a copy taken during the latest boot | Every restart is suspect until other voters have testified | [rejoin-rule.md](rejoin-rule.md) |
| Store engine | Pebble's defaults stalled for 1.3 s; tuned, its slowest batch took 13 ms at 340,000 sets a second | Pebble, tuned | [bodies-in-segments.md](bodies-in-segments.md), [store-reads.md](store-reads.md) |
| Hash | SHA-256 2.4 µs for 4 KiB, BLAKE3 3.0 µs | SHA-256, from the standard library | not measured again |
| Calls between nodes | Connect 150-180 µs of CPU a round trip, gRPC unary 59-93, gRPC streams 17 | Connect at the edge only | [calls.md](calls.md) |
| Bounding aborts | Worst abort count in a toy model: plain retry 59, reserving the last attempt's paths 11-13, reserving on read 8-9, with one token 5 | Reservations and a token. Two attempts with unknown footprints cannot both be immune | [simulation.md](simulation.md), [attempts.md](attempts.md) |
| When to reserve | In the model, reserving after one abort collapsed in ten minutes, and after three grew a backlog that a short test hides | Late, with long runs in cohorts | [reservation-policy.md](reservation-policy.md) |
| Merging | Line merging is not commutative: 61 of 1,479 clean triples gave different bytes by order. Git turns two increments into one | Only the operator declares rules; equal edits conflict unless the format says they are facts | [edits-are-splices.md](edits-are-splices.md), [lockfile-integrity.md](lockfile-integrity.md) |
| The mount | overlayfs writes natively, but turns `>>` into a whole-file copy and cannot have its lower layer change | One writable FUSE layer | [serving-the-mount.md](serving-the-mount.md), [recording-reads.md](recording-reads.md) |
| Fair queuing | With 40 equal tenants and a 10x flood, first come first served already gives 82%, so the obvious test proves nothing | Start-time fair queuing by cost, and scenarios that FIFO must fail | [admission.md](admission.md), [judging-fairness.md](judging-fairness.md) |

## Where we left the starting design at once

These were decided on paper, while writing the protocol, because each removed a mechanism.

- **The worker accepts the run, not the gateway.** If the gateway logged the acceptance and died before
  delivering the run, someone would need its spec, so the spec (up to 16 MiB of input) would have to be in the
  log. With the worker asking, the spec never leaves it, a dead gateway strands nothing, and the acceptance's
  reply doubles as the linearizable fork, so there is no separate ReadIndex for a fork. The cost is one more hop.
- **Bodies are named by run and ordinal, not by hash.** Content addressing needs reference counts across commits,
  imports and abandoned attempts. A name that only one thing refers to makes garbage a matter of one watermark.
  The cost is that equal files are stored twice, and a rename stages the body again.
- **Counters have arbitrary precision in the stores.** The design had the sequencer settle overflow, which means
  holding every counter's value in its memory. A counter that cannot overflow needs no such check.
- **A commit that touches a pending import dooms the import.** Parking such commits would let a 2M-file import
  stop tenants for a minute, and could deadlock with the token.
- **Edits are byte splices that the sequencer rebases,** not operations on records with stable ids. An imported
  file has no ids, so its first edit would have to ship a layout as large as the file's index.
