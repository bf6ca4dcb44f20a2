# A refresh sent writes to an ignored hard link

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** After a refresh for a changed listing, files that were open landed without their later writes.
- **Cause.** The mount took notice of a directory for a change to every name under it.
- **Fix.** Only a name that changed or has gone leaves its node. If the others are all scratch, descriptors stay with a name that lands. An append that finds no room at a later name is taken back at the earlier ones, and an overwrite that does fails the run.
- **Test.** [faults/mount/refresh-sends-writes-to-another-link.sh](../../faults/refresh/refresh-sends-writes-to-another-link.sh), `TestLinksFIFOsAndModes` and [full-branch-splits-hard-links.sh](../../faults/sandbox/full-branch-splits-hard-links.sh).
