# A mailbox's longest name was refused

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** A send to a name of 1,024 bytes was aborted.

**Cause.** The worker and the leader counted the owner's name too.

**Fix.** Worker, leader and gateway count the name without its owner. A leader of 0.4 still refuses it.

**Test.** `faults/libraries/longest-mailbox-name-is-refused.sh`.
