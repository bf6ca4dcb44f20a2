# A folder's import can lose for ever

- **Who found it.** The reviewer of the changed tests, a model that wrote none of the code.
- **How it showed.** Six imports of a folder in a row ended in a conflict, beside runs that kept appending to one of its files.
- **Cause.** A folder has no base to merge from, and its import [must not replace a commit](folder-import-overwrites-the-winner.md) that landed after it began.
- **Fix.** None yet: it is open. Trying again with reserved paths did land, and lost the winner's work. Reserving from the start still loses to a commit that lands while the import waits for its holds.
- **Test.** `faults/reservations/folder-import-starves.sh`, which passes only if the writer pauses for a whole try.
