# A folder ignored the date that `tar` gave it

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** `ls -t` named the older of two unpacked releases.
- **Cause.** Setting a folder's time did nothing.
- **Fix.** A folder keeps its date until its names change or it is touched, through renames, moves and snapshots.
- **Test.** `TestAFolderKeepsItsDateUntilItsNamesChange`.
