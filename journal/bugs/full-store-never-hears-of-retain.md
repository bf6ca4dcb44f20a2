# A full store never hears of `retain`

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** One store of three filled with history, and stayed full and stalled after `retain 1`.
- **Cause.** It learnt the horizon only by applying the log, for which it had no room.
- **Fix.** The leader's answer about [live runs](live-run-keeps-failed-import.md) has the horizon, and a shard that is behind collects up to its own version.
  That frees nothing if what fills it was deleted later. So a replica that has failed for lack of room also leaves its shard, if the other two are sound, and joins again when it has room.
- **Test.** `faults/store/full-store-never-hears-of-retain.sh`, `TestAReplicaThatIsBehindCollectsUpToItsOwnVersion` and `TestAStoreThatIsTooFullToFollowStartsAfresh`.

The cost is an out-of-date third copy. As in any move, it is deleted only once the other two have made the log durable past the step.
