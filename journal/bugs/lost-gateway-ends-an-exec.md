# A lost gateway could end `branch exec`

- **Found by.** A model that also wrote the fix, in a run of CI.
- **How it showed.** `TestOpenBranchOutlivesGatewaysAndTheLeader` failed once. With 24 busy commands, and gateways killed in turn for 24 s, 14 exited 125 with "broken pipe signal received".
- **Cause.** [An earlier fix](exec-closed-pipe.md), which no release has, took any SIGPIPE for a reader that had gone. A write to a dead gateway's socket raises it too.
- **Fix.** The signal is ignored. A failed write of the output already kills the command.
- **Test.** `TestExecOutlivesASignalOfABrokenPipe`, which fails without the fix. The first test is unchanged.
