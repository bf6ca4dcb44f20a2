# A file that an export had cut short was imported as an edit

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** After an interrupted export, the next import landed 20 of a file's 30 MB.
- **Cause.** Files were written in place, and a failed export left the old note.
- **Fix.** Each file is renamed into place when it is whole. The record is void from the first write, until the export notes what it wrote.
- **Test.** `TestAnExportThatBreaksOffLeavesWholeFiles` and `TestNothingIsKnownOfAFolderWhoseExportNeverEnded`.
