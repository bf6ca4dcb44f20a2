# A failed import's bodies were never freed

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** An import that was too large left full disks, and all runs were refused.
- **Cause.** Only synced segments are swept, and a full store did not sync.
- **Fix.** A store that lacks room syncs at every beat, and staging looks at the disk after each MiB and keeps out of its last part.
- **Test.** [faults/store/failed-import-fills-the-disk.sh](../../faults/storage/failed-import-fills-the-disk.sh), which fails at 9887434.
