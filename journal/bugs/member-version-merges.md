# A member's new version merged with a new user

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Yarn could not find the workspace.
- **Cause.** The lockfile does not record members' versions.
- **Fix.** A member's name or version that no lockfile shows merges with nothing.
- **Test.** [faults/lockfiles/member-version-merges.sh](../../faults/merging/member-version-merges.sh), which fails at 9887434.
