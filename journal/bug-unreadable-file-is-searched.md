# An unreadable file is searched

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that worked on the fixes showed it.
- **How it showed.** `grep -r` prints a line of a file of mode 000.
- **Cause.** A search does not look at modes.
- **Fix.** None yet: it is a [known issue](../README.md#known-issues).
- **Test.** [faults/search/unreadable-file-is-searched.sh](../faults/search/unreadable-file-is-searched.sh), which is expected to fail.

Leaving such a file undecided was rejected on paper: `verify` repeats old searches, and would report those that met one. It needs a new field in the query. The agent owns the file, so nothing leaks.
