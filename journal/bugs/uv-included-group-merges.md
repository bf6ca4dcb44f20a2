# An included group merged with a change to it

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The lockfile lacked the new package.
- **Cause.** The group's name was taken for a package.
- **Fix.** `include-group` is a setting.
- **Test.** [faults/lockfiles/uv-included-group-merges.sh](../../faults/merging/uv-included-group-merges.sh), which fails at 9887434.
