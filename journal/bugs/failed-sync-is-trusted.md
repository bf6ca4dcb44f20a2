# A restart could trust pages that the disk never got

- **Found by.** It was on the list of known bugs, from a reading of the code.
- **How it showed.** It did not show. On a thin loop device, with a sync that really failed, a restart and a remount, the old code's replica was whole too.
- **Cause.** By reading: Linux keeps such pages readable, and a start looked for staged pieces through them.
- **Fix.** A start drops a segment's cached pages after syncing it, and so reads the disk.
- **Test.** [faults/store/failed-sync-is-trusted.sh](../../faults/storage/failed-sync-is-trusted.sh), which passes with and without the fix.
