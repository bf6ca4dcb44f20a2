# An interrupted Python receive took a later message

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** After an alarm interrupted `Branch.receive(wait=)`, a message that was sent later left the mailbox, and nobody saw it.

**Cause.** The interrupted connection stayed open, so the worker went on waiting for a caller that had gone.

**Fix.** Python shuts the socket down when a call is interrupted, and in `close`. That also reaches a copy in a forked process.

**Test.** `faults/libraries/interrupted-receive-eats-a-message.sh`.
