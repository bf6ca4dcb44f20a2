# A moved branch answered no call

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** It went to a worker with no free sandbox, where `exec`, `commit` and `close` hung.

**Cause.** That worker took the run, and then waited for a sandbox.

**Fix.** A worker asks for a branch only once it has a sandbox for it: see [the hand-over](../handing-over-a-branch.md).

**Test.** `faults/clients/moved-branch-is-frozen.sh`.
