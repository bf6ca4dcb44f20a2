# A pattern of 136 bytes took a core for good

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A kill did not stop it.
- **Cause.** The matcher is exponential in braces.
- **Fix.** Braces are expanded first, to at most 1,024 patterns, and the walk stops with its run.
- **Test.** [faults/tenants/pattern-eats-the-worker.sh](../../faults/tenants/pattern-eats-the-worker.sh), which fails at 9887434.
