# `--auto-apply` lost the work of an agent that had finished

- **Who found it.** It was a known cost of [the design](../auto-apply.md).
- **How it showed.** If the check passed its time limit, nothing was kept. If the worker was lost during the check, the agent ran again.
- **Cause.** The changes were only in the worker's memory, and were stored only for an ending that was `aborted`.
- **Fix.** The worker stores them with every ending but a kill on request. Between the parts it also stores them as a hidden snapshot, from which a restart goes straight to applying.
  That costs three log records, and the changes count toward the tenant's bytes until `retain` passes them.
  A run that the leader ends, as when a second worker is lost, still keeps nothing.
- **Test.** `TestAutoApplyKeepsAFinishedAgentsWork` in `e2e`.
