# A rival's new source was older than the output

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** `--repair make` did nothing after a stale listing, and the output lacked the new file.
- **Cause.** Only paths that had been looked up counted as changed.
- **Fix.** So do new names in a listing, changed hits of a search, and everything under a new directory. That costs a listing of each stale directory.
- **Test.** [faults/mount/repair-shows-new-source-older-than-output.sh](../../faults/times/repair-shows-new-source-older-than-output.sh), and [refresh-shows-found-source-older-than-output.sh](../../faults/times/refresh-shows-found-source-older-than-output.sh).
