# `logs` of a live run was cut short

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It exited 0.
- **Cause.** A length of silence was used as a deadline, and errors were dropped.
- **Fix.** The worker is asked for all that it has, and a failure is reported.
- **Test.** [faults/clients/live-logs-cut-short.sh](../../faults/commands/live-logs-cut-short.sh), which fails at 9887434.
