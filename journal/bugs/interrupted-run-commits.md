# An interrupted run committed

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** With its output waiting for a pager, `run` ignored Ctrl-C.

**Cause.** The signal only cancelled a context, and the command was blocked in a write.

**Fix.** `run` and `branch exec` stop waiting for a write once they are interrupted. Ctrl-C also ends a pipeline's reader, and SIGPIPE could then end `run` before it had killed anything. So after a broken pipe it waits a second for an interrupt.

**Test.** `faults/clients/interrupted-run-commits.sh`.

**Cost.** `run ... | head` ends a second later.
