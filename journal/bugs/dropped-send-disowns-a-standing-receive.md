# A dropped send disowned a standing receive

**Who found it.** A tester of the fixes to refreshes and snapshots, a model that wrote none of the code.

**How it showed.** A conflict dropped a receive and a send at one mailbox. The caller received again, was told by the next refresh that this was dropped, and lost a message.

**Cause.** [The earlier fix](refresh-says-a-standing-receive-was-dropped.md) covered only mailboxes at which nothing else was dropped.

**Fix.** The report leaves out its receives once the branch has one again.

**Test.** `faults/record/dropped-send-disowns-a-standing-receive.sh`.

The tester also expected a branch from a snapshot to be handed the send again. It is not: an open branch's conflict has handed it to the caller, so `SaveSnapshot` leaves that debt out. The script omits that case.
