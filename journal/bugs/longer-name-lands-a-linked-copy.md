# A rename to a longer name landed an ignored link

- **Who found it.** A tester of the fixes to checks and the mount, a model that wrote none of the code.
- **How it showed.** `cp -al src build; mv src/app.js src/app.jsx` committed `build/app.js`. Release 0.4 did not have this.
- **Cause.** The longer name passed for a backup, so the link stayed with the old path. That had no file, so the link passed for a move.
- **Fix.** A file's links and backups follow it to any name.
- **Test.** [faults/mount/longer-name-lands-a-linked-copy.sh](../../faults/sandbox/longer-name-lands-a-linked-copy.sh), and `TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot`.
