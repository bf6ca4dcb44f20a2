# An ioctl took 19 GiB at once

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `fallocate` is paced, and it was not.
- **Cause.** The filter knew only the system call.
- **Fix.** The three ioctls that allocate are refused.
- **Test.** [faults/workers/ioctl-skips-allocation-pace.sh](../../faults/sandbox/ioctl-skips-allocation-pace.sh), which fails at 9887434.
