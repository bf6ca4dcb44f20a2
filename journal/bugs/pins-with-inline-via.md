# Pins with one-line comments merged wrongly

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** pip could not install the result.
- **Cause.** Users after `-r FILE` were lost.
- **Fix.** The list is split and each item parsed. One that is not understood makes the pin opaque.
- **Test.** [faults/lockfiles/pins-with-inline-via.sh](../../faults/merging/pins-with-inline-via.sh), which fails at 9887434.
