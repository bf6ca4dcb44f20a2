# Two runs had one Poetry environment

**How it showed.** A run installed the locked version of a generator. A dry run then tried a later one. What the first run generated and landed came from the later version, with no conflict.

**Cause.** `XDG_CACHE_HOME` was the shared `/cache`. Poetry keeps its environments there, named by the project's path, which is the same in every run.

**Fix.** [That folder is the run's own](../what-runs-share.md#which-caches).

**Test.** `faults/sandbox/state-named-by-path-is-shared.sh` tells the same story with a shell script in Poetry's place, and in each folder that Poetry would choose. CI has no Poetry. With the real one, the first story passed in one trial.
