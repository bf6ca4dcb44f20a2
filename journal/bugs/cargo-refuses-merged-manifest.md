# Cargo refused a merged manifest

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Each side loaded by itself.
- **Cause.** The list of unsafe keys was incomplete.
- **Fix.** The list is turned round: only keys that are known to be independent merge.
- **Test.** [faults/rules/cargo-refuses-merged-manifest.sh](../../faults/merging/cargo-refuses-merged-manifest.sh), which fails at 9887434.
