# A file was lost when a link was left in its place

- **Who found it.** A tester of features used together, a model that wrote none of the code.
- **How it showed.** After `mv table.csv data/; ln -s data/table.csv table.csv`, only the dangling link landed. A move by `ln` and `rm` lost the file too.
- **Cause.** Any file at the old path made the moved one a backup, and a hard link inherited nothing.
- **Fix.** A link to the moved file does not supersede it, and a hard link lands once the first name is gone. See [what-is-scratch](../what-is-scratch.md).
- **Test.** [faults/crossings/moved-file-with-link-left-behind-is-lost.sh](../../faults/agents/moved-file-with-link-left-behind-is-lost.sh), and `TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot`.
