# Two runs had one Bazel output base

**How it showed.** A run built a file with Bazel 9.0. A dry run then built it from another input. The first run copied the file out of `bazel-bin`, and landed the dry run's.

**Cause.** `XDG_CACHE_HOME` was the shared `/cache`. Bazel keeps its output base there, named by the workspace's path, which is the same in every run.

**Fix.** [That folder is the run's own](../what-runs-share.md#which-caches).

**Test.** `faults/sandbox/state-named-by-path-is-shared.sh` tells the same story with a shell script in Bazel's place, and in each folder that Bazel would choose. CI has no Bazel. With the real one, the first story passed in one trial.
