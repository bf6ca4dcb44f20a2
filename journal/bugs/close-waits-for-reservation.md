# `branch close` hung behind a reservation

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It returned once the holder had ended.
- **Cause.** Only a supervisor read the flag.
- **Fix.** With none yet, closing ends the run.
- **Test.** [faults/clients/close-waits-for-reservation.sh](../../faults/open-branches/close-waits-for-reservation.sh), which fails at 9887434.
