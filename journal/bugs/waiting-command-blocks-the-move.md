# A command that waited for a reservation blocked a move

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** The branch was still there 30 s after SIGTERM, and was lost with its machine.

**Cause.** The waiting call kept the branch locked, so it could not be saved.

**Fix.** After the command's five seconds the worker kills the processes, and then interrupts the wait. That fails only the call, which no process is left to see.
A commit that waits for a reservation moves too: the leader either lands it or lets the run move, and its caller asks the next worker. Saving no longer reads `.gitignore`, which may be reserved.
A branch still does not move while it runs its checks, or waits between two attempts. The leader moves only an attempt that has begun.

**Test.** `faults/clients/waiting-command-blocks-the-move.sh` and `TestABranchMovesWhileItsCommitWaitsForAReservation`.

The first error was `EINTR`, which Go repeats. So a supervisor that was looking for a reserved program waited again for ever.
