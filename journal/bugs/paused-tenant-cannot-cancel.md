# A paused tenant could not cancel

**Who found it.** A tester of the fixes to the queue, a model that wrote none of the code.

**How it showed.** A paused tenant's 'kill --tenant' and 'campaign cancel' are refused, and its runs land on resume.

**Cause.** The fix for [the horizon](paused-tenant-moves-the-horizon.md) refused every order.

**Fix.** A cancel is allowed. It cannot be repeated, since a paused tenant can queue and retry nothing.

**Test.** `faults/queue/paused-tenant-cannot-cancel.sh`.
