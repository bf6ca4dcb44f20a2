# A small worker took branches and then ended them

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** Several of eight branches ended `limit` after moving to a worker of 2 GB.

**Cause.** It borrowed twice each snapshot's size after it had taken the run, and kept each archive in memory for good.

**Fix.** Archives pass through in pieces, and a worker that lacks memory for the rest leaves the branch where it is: see [the hand-over](../handing-over-a-branch.md).

**Test.** `faults/clients/move-to-a-small-worker-kills-branches.sh`.
