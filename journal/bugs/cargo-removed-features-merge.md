# Removing a dependency's features merged

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The lockfile kept a crate for nobody.
- **Cause.** Only insertions had to show in the lockfile.
- **Fix.** Removals must too.
- **Test.** [faults/lockfiles/cargo-removed-features-merge.sh](../../faults/merging/cargo-removed-features-merge.sh), which fails at 9887434.
