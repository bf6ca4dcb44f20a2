# `Watch` dropped commits

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It returned no error.
- **Cause.** An error from the caller's function was retried as the stream's own.
- **Fix.** Such errors are wrapped, and end the call.
- **Test.** [faults/clients/watch-skips-after-visit-error.sh](../../faults/commands/watch-skips-after-visit-error.sh), which fails at 9887434.
