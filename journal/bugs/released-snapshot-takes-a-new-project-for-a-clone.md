# An old snapshot's new project was taken for a clone

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A snapshot of release 0.6 had a project from `git init` in which a branch had been deleted. After the upgrade, a run from it ended `nested_edit`.

**Cause.** Old snapshots have only the names that git used there. Packing references was taken for the sign of a clone.

**Fix.** A clone has a remote's references too.

**Test.** `faults/run upgrades/old-snapshots-work-tree-lands-as-a-copy:project`.
