# A descriptor reaches a later run

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A dry run reads another run's scratch file, and writes through its socket.
- **Cause.** A descriptor that was passed through `/cache` outlives its command, and the sandbox is reused.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/workers/k10-descriptor-reaches-later-run.sh](../faults/workers/k10-descriptor-reaches-later-run.sh), which is expected to fail.

Nothing was built. Checking the socket's peer would leave the scratch files open. Holding `sendmsg` in the filter would find every sender, at an unbounded cost to the worker. Holding `bind` looks the most promising.
