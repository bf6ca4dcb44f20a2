# A worker ignored its container's limit

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The kernel killed it.
- **Cause.** With no cgroups of its own it sized itself by the machine.
- **Fix.** It uses the limit above it.
- **Test.** [faults/workers/container-limit-ignored.sh](../../faults/sandbox/container-limit-ignored.sh), which fails at 9887434.
