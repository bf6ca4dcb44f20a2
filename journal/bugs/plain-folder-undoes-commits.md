# Importing a plain folder again undid agents' commits

- **Who found it.** A user, and for the id a tester who read the code.
- **How it showed.** A second import of a folder that had never been exported put back every file that agents had changed. `import .` in a repository's subfolder overwrote the root's files. Repeating `--id` while the first import was live noted edits that had not landed.
- **Cause.** Only exports made notes, and a repeat was known only by its version.
- **Fix.** An import makes an [exact record](../importing-an-exported-folder.md#only-an-exact-record) too, and a folder with none replaces nothing. A repeat notes only what its commit has. At first a record that was newer than an import's listing was dropped as another cluster's; the test of the repeat found that.
- **Test.** `imports/copied-export-undoes-later-commits` and `TestAnImportThatRepeatsALiveOneLeavesItsEditToTheNext`.
