# An unreadable file is searched

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that worked on the fixes showed it.
- **How it showed.** `grep -r` prints a line of a file of mode 000.
- **Cause.** A search does not look at modes.
- **Fix.** Such a file is undecided, so the real program meets it. A new field of the search asks for that, since `verify` repeats old searches and would otherwise report those that met one.
- **Test.** [faults/search/unreadable-file-is-searched.sh](../../faults/search/unreadable-file-is-searched.sh).

A gateway of 9887434 does not know the field, so its `verify` may report such a search. That follows from reading, and the changelog says to verify after the upgrade.
