# A release merged with a new member

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The member was locked at the old version.
- **Cause.** The workspace's version was an ordinary key.
- **Fix.** It is a setting.
- **Test.** [faults/lockfiles/cargo-release-and-new-member.sh](../../faults/merging/cargo-release-and-new-member.sh), which fails at 9887434.
