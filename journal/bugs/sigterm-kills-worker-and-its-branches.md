# SIGTERM got a worker killed for memory

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** A worker of 2 GB with twelve idle branches died as it began to move them.

**Cause.** It gathered all their archives in memory at once, before borrowing any.

**Fix.** Archives pass through in pieces. The rest is borrowed first, and a move that is refused memory is tried again: see [the hand-over](../handing-over-a-branch.md). Before, such a refusal made it leave files out.

**Test.** `faults/clients/sigterm-kills-worker-and-its-branches.sh`.
