# One tenant's connections aborted another's runs

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The worker had no descriptors left.
- **Cause.** A sandbox was budgeted one connection, and allowed 64.
- **Fix.** Further ones borrow, a tenant up to half of what is free. A run that finds none waits.
- **Test.** [faults/workers/sockets-use-up-descriptors.sh](../../faults/sandbox/sockets-use-up-descriptors.sh), which fails at 9887434.
