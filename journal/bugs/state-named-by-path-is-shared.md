# A dry run's output landed in another run's commit

**How it showed.** With Bazel, Poetry, or a wheel that pip built from the workspace, one run used what another had built from other files. With `ccache`, it missed a new header.

**Cause.** `XDG_CACHE_HOME` was the shared `/cache`, and those tools name their state by the project's path, which is the same in every run.

**Fix.** [Only caches that are keyed by content are shared](../what-runs-share.md#which-caches).

**Test.** `faults/sandbox/state-named-by-path-is-shared.sh`, `TestOnlyKnownCachesAreShared` and `TestOfPipsCachesOnlyTheDownloadsAreShared`. The four real tools were tried by hand.
