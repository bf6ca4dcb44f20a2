# Puts to one key counted as many changes

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The 100,001st failed.
- **Cause.** Cancelled ones were counted.
- **Fix.** They are not, and are dropped from memory.
- **Test.** [faults/branch/overwritten-puts-count.sh](../../faults/agents/overwritten-puts-count.sh), which fails at 9887434.
