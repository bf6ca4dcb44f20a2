# `apply` split a project's requirements

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two files that did not agree both landed.
- **Cause.** Each lockfile answered for itself.
- **Fix.** Sides that change different lockfiles of one project conflict.
- **Test.** [faults/lockfiles/apply-splits-requirements.sh](../../faults/merging/apply-splits-requirements.sh), which fails at 9887434.
