# An interrupted `submit_or_restart` landed an empty branch

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** An alarm interrupted the call, which then lost. Asking again on a new `Branch` committed nothing.

**Cause.** [The connection stayed open](interrupted-receive-eats-a-message.md), so the reply that told of the restart could be written.

**Fix.** The same. The agent is now run again.

**Test.** `faults/libraries/interrupted-restart-commits-nothing.sh`.
