# A run from a snapshot of a repair was started again for ever

- **Who found it.** A tester of the fixes to repairs and clients, a model that wrote none of the code. Release 0.4 does not have it.
- **How it showed.** A conflict dropped a write, and the repair found that the rival had made the same one. A run from a snapshot taken then started its agent over 1,000 times in 6 s, all in its first attempt.
- **Cause.** The run came to owe the dropped write only after the snapshot had been judged current. So its agent was run again, which only a stale snapshot bounds.
- **Fix.** That debt makes the snapshot stale. An open branch's caller is handed its dropped writes, so its snapshots owe only those that it has not looked at since.
- **Test.** `faults/runs/snapshot-of-a-repair-runs-for-ever.sh`.
