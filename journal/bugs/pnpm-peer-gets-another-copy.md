# A plugin got another copy of its peer

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two versions of one package were loaded.
- **Cause.** An importer's dependency decides peers, and wrote nothing that a peer read.
- **Fix.** It writes a name that new users of that peer read.
- **Test.** [faults/lockfiles/pnpm-peer-gets-another-copy.sh](../../faults/merging/pnpm-peer-gets-another-copy.sh), which fails at 9887434.
