# A gate copies the base back over the change (open)

- **Found by.** A tester of the fixes to checks, a model that wrote none of the code.
- **How it shows.** A size gate copies the base's files from a work tree to measure them, and the run commits without its change.
- **Cause (read).** Only whole blobs that git or an unpacker wrote are judged. Nothing asks whether the check has put a changed path back.
- **Test.** `faults/checks/gate-copies-the-base-back.sh`, which is expected to fail.
