# A command that waited for a reservation blocked a move

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** The branch was still there 30 s after SIGTERM, and was lost with its machine.

**Cause.** The waiting call kept the branch locked, so it could not be saved.

**Fix.** After the command's five seconds the worker kills the processes, and then interrupts the wait. That fails only the call, which no process is left to see.

**Test.** `faults/clients/waiting-command-blocks-the-move.sh`.

The first error was `EINTR`, which Go repeats. So a supervisor that was looking for a reserved program waited again for ever.
