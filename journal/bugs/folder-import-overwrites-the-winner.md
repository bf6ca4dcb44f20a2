# A folder's import overwrote the commit that it lost to

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** It exited 0, and the winner's edit and new file were gone.
- **Cause.** After a loss the client compared the folder with the new head, so the winner's changes became differences to remove.
- **Fix.** A folder is compared once. If it loses, it ends in a conflict.
- **Test.** [faults/bridge/folder-import-overwrites-the-winner.sh](../../faults/imports/folder-import-overwrites-the-winner.sh), and `TestAFolderImportLeavesTheCommitThatItLostTo`.

This costs the promise that a folder lands beside a file that never stops changing. Reserving from the start would not keep it, since a commit can land while the import waits for its holds, and it would park every writer meanwhile.

Two tests asked for the overwrite, and were replaced. `TestAFolderImportNamesTheCommitThatItReplaces` now demands the conflict. faults/reservations/import-starves.sh imports the same files from a repository, which can merge, and must land at the first command with every rival's line.
