# The manual's repair command dropped a dependency

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Three of six agents committed without the dependency that they had added.
- **Cause.** Reading a file settled a write to it that the repair had dropped.
- **Fix.** If a repair command leaves a dropped write unwritten, the agent runs again.
- **Test.** [faults/lockfiles/repair-example-drops-dependency.sh](../../faults/merging/repair-example-drops-dependency.sh), which fails at 9887434.

An agent that repairs itself is still trusted to know which writes matter.
