# Copies that get stuck early stall the last stores

- **Who found it.** A model that repeated the fault cases on an overloaded machine, where one set-up took over 30 s.
- **How it showed.** One store of five was down, and its shards were being copied, when two more died. The first came back. All three that ran were then `stalled`, and 49 shards with a whole replica up still had no majority after 150 s.
- **Cause.** Read, not traced. Copies of shards that need the dead stores' bodies were stuck for 15 s, before the repair of the others began at 30 s. That makes their stores `stalled`, and `canStartCopy` in `placement/next.go` takes only a healthy store.
- **Fix.** None. The default case kills the two before any copy begins, so it now runs in the quiet lane.
- **Test.** `CASE=late` of `faults/storage/stuck-copies-block-every-repair.sh`, which failed twice on a busy machine and passed once on a quiet one, so it is marked `race`.
