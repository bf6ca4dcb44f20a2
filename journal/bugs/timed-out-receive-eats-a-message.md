# A receive that had timed out took its message

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** `timeout 1 branchyard message receive` ended while a store was paused. The next receive skipped that message, and the commit dropped it.

**Cause.** The worker looked for its caller only between polls, and took a written reply for one that was heard.

**Fix.** A call whose reply is the only word of it stays at stake until the kernel says that the reply was read. Otherwise it is undone: the message is put back, or the repair counts as untold. Stakes are settled before each later call and before the branch is sealed. A commit takes only the oldest messages, so if a later one was received meanwhile, the agent is run again.

**Test.** `faults/libraries/timed-out-receive-eats-a-message.sh`, `TestACallWhoseReplyIsNotReadTakesNothingAway`, and the mailbox's model test.

An acknowledgement of each message would have broken agents that speak the protocol themselves.

**Cost.** A few system calls for each message, which was not measured. A process that dies after reading its reply has had the message.
