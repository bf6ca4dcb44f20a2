# A dry run's object landed through `ccache`

**How it showed.** A dry run changed a file that an assembly source includes with `.include`, and compiled with `ccache` 4.7. The next run, which had the old file, landed the dry run's object. So did 0.5.

**Cause.** The preprocessor never reads that file, so no mode of `ccache` has it in the key.

**Fix.** [`ccache` is not shared by default](../what-runs-share.md#which-caches).

**Test.** `faults/sandbox/ccache-misses-an-assemblers-include.sh`.
