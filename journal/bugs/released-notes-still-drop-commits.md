# Notes of 0.6 still drop commits (open)

- **Found by.** A tester of the fixes to imports, a model that wrote none of the code.
- **How it shows.** After the upgrade, an import exits 0 and leaves a commit out.
- **Cause (read).** Notes that 0.6 wrote are trusted, though it noted commits that it had not landed.
- **Test.** `faults/upgrades/released-notes-still-drop-commits.sh`, which is expected to fail.
