# Members of a workspace drifted apart

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Cargo could not load it.
- **Cause.** Removing a feature or shared dependency was judged within one file.
- **Fix.** Such a removal reaches the whole project.
- **Test.** [faults/lockfiles/cargo-members-drift-apart.sh](../../faults/merging/cargo-members-drift-apart.sh), which fails at 9887434.
