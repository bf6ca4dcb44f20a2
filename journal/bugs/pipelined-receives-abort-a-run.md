# Pipelined receives abort a run

- **Who found it.** A tester of the fixes to reviews, reverts and unread replies, a model that wrote none of the code.
- **How it showed.** An agent asked for its next message before reading the last, read every reply, and gave up its last wait. It was run again five times, and aborted. Release 0.4 commits it.
- **Cause.** Since [an earlier fix](unread-message-is-lost.md), a reply that cannot be written counts the earlier ones as unread, without asking the kernel again.
- **Fix.** The kernel is asked before each later reply is written. **Still open:** an agent that reads one reply and leaves the next in its socket is run again, and aborted if it always does so. No message is lost. A closed socket says only that something was unread, and holding back the next reply would hang a caller that writes everything before it reads.
- **Test.** `faults/operator/pipelined-receives-abort-a-run.sh`. Its case `part` is expected to fail.
