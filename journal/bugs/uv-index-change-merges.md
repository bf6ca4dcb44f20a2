# A change of index merged

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** One package still came from the old one.
- **Cause.** It was not on the list of settings.
- **Fix.** Whatever is not known to be independent is a setting.
- **Test.** [faults/lockfiles/uv-index-change-merges.sh](../../faults/merging/uv-index-change-merges.sh), which fails at 9887434.
