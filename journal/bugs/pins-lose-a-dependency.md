# Merged pins lacked a package

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** One run dropped an extra that the other began to ask for.
- **Cause.** The comments do not say whose extra a pin is for.
- **Fix.** A kept package that loses a dependency conflicts with new users of it.
- **Test.** [faults/lockfiles/pins-lose-a-dependency.sh](../../faults/merging/pins-lose-a-dependency.sh), which fails at 9887434.

Two upgrades that each drop the extra still leave a pin over.
