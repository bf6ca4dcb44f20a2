# Yarn 1's lockfile kept an unused package

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The next `yarn` rewrote it.
- **Cause.** A removal that the lockfile did not show merged with anything.
- **Fix.** It merges with nothing.
- **Test.** [faults/lockfiles/yarn1-keeps-unused.sh](../../faults/merging/yarn1-keeps-unused.sh), which fails at 9887434.
