# `rg` into `head` exited 141

- **Found by.** A tester of searches, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Under `pipefail` the run was aborted.
- **Cause.** The shim died of `SIGPIPE`.
- **Fix.** As `rg`, it ends quietly.
- **Test.** [faults/search/rg-into-head-exits-141.sh](../../faults/search/rg-into-head-exits-141.sh), which fails at 9887434.
