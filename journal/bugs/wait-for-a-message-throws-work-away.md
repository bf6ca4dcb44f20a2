# Waiting for a message threw work away

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** An open branch, or a run from a stale snapshot, waited for a message after something that it had read had changed. It lost its files, and nothing was kept.

**Cause.** The wait failed the branch so that its agent would start again, which neither of those can do.

**Fix.** Their wait fails instead, and says to refresh, as for an agent that has refreshed before.

**Test.** `faults/record/wait-for-a-message-throws-work-away.sh`.
