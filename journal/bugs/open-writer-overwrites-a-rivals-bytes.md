# An open writer overwrote a rival's bytes (fixed in part)

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** A program was writing a file when a repair merged it, or a refresh dropped its change. Its next write landed inside the rival's bytes.
- **Cause.** As for [a running script](refresh-rewrites-a-running-script.md), the descriptor got the new content and kept its offset.
- **Fix.** The mount notes whether a file was last created, truncated or written at an offset, and not appended to. If a move replaces such a file while it is in use, its descriptors fail with `ESTALE`, and an agent that can start again does so.
- **Cost.** The kernel does not say who has the file open. So that also befalls a reader, or an appender that has yet to write, if the last writer did not append.
- **Test.** [faults/mount/open-writer-overwrites-a-rivals-bytes.sh](../../faults/refresh/open-writer-overwrites-a-rivals-bytes.sh). All cases but `append` fail without the fix.

**Still open.** A descriptor that has only gone to an offset looks like a reader's, so the case `unwritten` is expected to fail. By our reading so does one whose file another descriptor has since appended to.
Cutting off every descriptor would stop `tail -f` and all appenders. Reading each descriptor's flags in `/proc` during the pause could tell them apart, and was not tried.

A tester of this fix showed the same gap with SQLite in WAL mode, which writes only its log until it closes. A rival's row is lost, as it was before the fix: [open-database-loses-a-rivals-row.sh](../../faults/refresh/open-database-loses-a-rivals-row.sh).
With a rollback journal the fix saves that row. In an open branch, a program that has also mapped such a database now dies of `SIGBUS`.
