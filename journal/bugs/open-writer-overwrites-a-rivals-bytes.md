# An open writer overwrote a rival's bytes

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** A program was writing a file when a repair merged it, or a refresh dropped its change. Its next write landed inside the rival's bytes. So did a store through a mapping. SQLite in WAL mode copied its log over a rival's row.
- **Cause.** As for [a running script](refresh-rewrites-a-running-script.md), the descriptor got the new content and kept its offset.
- **First fix.** The mount noted whether a file's last write was at an offset, and cut off its descriptors if so. That missed every holder that had not written yet, and cut off readers.
- **Fix.** [A move gives the path a new inode](../held-files.md), and finds the writers in `/proc`.
- **Tests.** [open-writer-overwrites-a-rivals-bytes.sh](../../faults/refresh/open-writer-overwrites-a-rivals-bytes.sh), [open-database-loses-a-rivals-row.sh](../../faults/refresh/open-database-loses-a-rivals-row.sh), [journal-lands-beside-a-rivals-database.sh](../../faults/refresh/journal-lands-beside-a-rivals-database.sh) and [mapping-overwrites-a-rivals-record.sh](../../faults/refresh/mapping-overwrites-a-rivals-record.sh).
