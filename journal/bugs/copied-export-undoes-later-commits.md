# A copy of an exported folder undid later commits

- **Who found it.** The note's author had foreseen it. A tester, a model that wrote none of the code, showed it.
- **How it showed.** Importing a `cp -r` of an export, or the export itself as another user, put back every file that had been committed since.
- **Cause.** The note belongs to one folder and one user.
- **Fix.** Such a folder was [recognised, and given a note](../importing-an-exported-folder.md#copies). That guess failed in other ways, and it is now [refused](../importing-an-exported-folder.md#only-an-exact-record).
- **Test.** The script of this name. Another user's copy with no attribute is its case `bare`, and `imports/folder-with-no-record-is-refused`.
