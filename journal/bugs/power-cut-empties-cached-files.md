# A power cut emptied cached files

**How it showed.** After a power cut, a tool in `/cache` had all of its names, and empty files. Later runs took it for installed.

**Cause.** ext4 stores names within 5 s, and content after 30 s. Neither a trim's copy nor a run's own files were synced.

**Fix.** [A worker keeps only caches that can have lost no write](../what-runs-share.md#a-power-cut).

**Test.** `faults/sandbox/power-cut-after-a-trim-empties-cached-files.sh`, whose other cases cover a run's own files, and the caches that must stay.
