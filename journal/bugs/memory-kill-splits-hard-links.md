# A kill for memory split hard links

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** Two names of one file landed with different content after an open branch had lost its processes.
- **Cause.** Links and directories' modes lived only in the mount, and a restart makes a new one.
- **Fix.** The branch keeps them from one mount to the next, less the names that change in between. A mount that has neither does no more work.
- **Test.** [faults/mount/memory-kill-splits-hard-links.sh](../../faults/sandbox/memory-kill-splits-hard-links.sh).
