# A kept set-up outlived a linked tool

- **Found by.** A tester of the fixes to checks, a model that wrote none of the code.
- **How it showed.** A tool in `--rootfs` was overwritten through a hard link outside it, and checks went on with the old result.
- **Cause (read).** inotify reports no write that is made through a name outside the watched folders.
- **Fix.** Files that have several names are watched themselves.
- **Test.** `faults/checks/kept-step-outlives-a-linked-tool.sh`.
