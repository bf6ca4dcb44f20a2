# Clients gave up in a rolling restart

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two gateways of three were up.
- **Cause.** Time in which a call was served counted against their patience.
- **Fix.** An answered probe resets it.
- **Test.** [faults/clients/rolling-restart-gives-up.sh](../../faults/commands/rolling-restart-gives-up.sh), which fails at 9887434.
