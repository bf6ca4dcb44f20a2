# A receipt left out CPU time

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two seconds showed as 26 ms.
- **Cause.** Only children that were waited for counted.
- **Fix.** Each sandbox's cgroup counts it, which under version 1 needs a group of its own.
- **Test.** [faults/workers/cpu-left-out.sh](../../faults/sandbox/cpu-left-out.sh), which fails at 9887434.

It costs two small reads for each command. Only version 1 of cgroups was tried.
