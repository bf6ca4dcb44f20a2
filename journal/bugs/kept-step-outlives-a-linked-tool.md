# A kept set-up outlives a linked tool (open)

- **Found by.** A tester of the fixes to checks, a model that wrote none of the code.
- **How it shows.** A tool in `--rootfs` is overwritten through a hard link outside it, and checks go on with the old result.
- **Cause (read).** inotify reports no write that is made through a name outside the watched folders.
- **Test.** `faults/checks/kept-step-outlives-a-linked-tool.sh`, which is expected to fail.
