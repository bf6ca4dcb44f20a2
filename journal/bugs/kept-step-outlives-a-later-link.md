# A kept set-up outlives a later link (open)

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it shows.** A tool in `--rootfs` gets a second name outside it after a step has run, and is overwritten by that name. Checks go on with the old result.
- **Cause (read).** Only files that had several names at the walk are [watched themselves](kept-step-outlives-a-linked-tool.md), and `link` tells no folder of the old name.
- **Considered, and not built.** A watch on every file needs 158,000 on one machine, from a limit that all of a user's workers share. Comparing their change times [took 1.9 s](kept-setup-outlives-the-tools.md) for each check. Fanotify needs real root for a whole disk.
- **Test.** `faults/checks/kept-step-outlives-a-later-link.sh`, which is expected to fail.
