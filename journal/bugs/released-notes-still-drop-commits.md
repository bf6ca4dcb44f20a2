# Notes of 0.6 still dropped commits

- **Found by.** A tester of the fixes to imports, a model that wrote none of the code.
- **How it showed.** After the upgrade, an import exited 0 and left a commit out. Under 0.6, a tenant with prefixes had imported part of the branch, or `--base` had skipped a commit.
- **Cause.** 0.6 left no shared part for a tenant's import, and did not note that an import had been a pick.
- **Fix.** Both are worked out when the notes are read. With the operator's token, each private note that has no part counts as one under its tenant's prefixes. An old note whose base nothing vouches for is judged by the version before it, as a new import would have been.
- **Test.** `faults/upgrades/released-notes-still-drop-commits.sh`.

**Cost.** The operator's import lists the notes of each tenant that writes only part of the directory, 16 at a time, and lists the files once more for each such old note. Neither was timed.
Another tenant's token cannot read those notes, and a pick whose version `retain` or a restore has dropped cannot be judged.
