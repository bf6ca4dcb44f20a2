# A restarted `--auto-apply` lost the agent's output

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** The worker was lost during the check. The agent's changes landed, and its log had nothing that it had printed.

**Cause.** The snapshot from which the restart begins held the changes, and not the output.

**Fix.** It holds both, and the new worker repeats the output. A client that followed the run sees it twice, as after any restart. The output is stored twice, and counts toward the snapshot's limit.

**Test.** `faults/runs/restarted-auto-apply-loses-the-agents-output.sh`.
