# A returned archive was taken for the newest export

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** An unpacked archive of an older export undid every commit since.
- **Cause.** Likeness dated a folder's content by the folder's birth.
- **Fix.** Likeness is gone. A folder with no [exact record](../importing-an-exported-folder.md#only-an-exact-record) replaces nothing.
- **Test.** `imports/folder-with-no-record-is-refused`.
