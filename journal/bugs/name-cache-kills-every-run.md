# Cached names killed every run of a tenant

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The worker was idle.
- **Cause.** They outlive their sandbox and stay charged, and evicting frees none.
- **Fix.** Before it evicts, the worker has the kernel drop what ended sandboxes left.
- **Test.** [faults/workers/name-cache-kills-every-run.sh](../../faults/sandbox/name-cache-kills-every-run.sh), which fails at 9887434.

Only version 1 of cgroups was tried.
