# A merged `package-lock.json` was out of order

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The next install rewrote it.
- **Cause.** Objects were sorted by name, where npm puts `dependencies` first.
- **Fix.** They are sorted as npm does.
- **Test.** [faults/lockfiles/npm-lock-out-of-order.sh](../../faults/merging/npm-lock-out-of-order.sh), which fails at 9887434.
