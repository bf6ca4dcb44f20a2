# A large commit was sent through gateways for ever

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A worker sent 750 MB for one commit of 15 MB.
- **Cause.** It took a gateway that was still reading the request for one that was cut off.
- **Fix.** A server says that a long request is arriving, and the worker stays while it hears that.
- **Test.** [faults/workers/relayed-large-commit-never-lands.sh](../../faults/operations/relayed-large-commit-never-lands.sh), which fails at 9887434.
