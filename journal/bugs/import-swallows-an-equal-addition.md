# An import dropped a line that an agent had added too

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Both sides appended the same line, and the import exited 0 with one of the two. The manual says that they conflict.

**Cause.** Equal files were taken to agree before the rule was asked.

**What failed.** Under `append` and `changelog`, the rule was asked first, and the script passed. A tester of that change then found imports that had passed and now conflicted, if they added to a changelog: an amended or squashed copy of an imported commit, a review branch whose run was applied,
the same `--base` import twice, and after a `restore`, a newer branch that was exported with `--squash`. Those are documented ways of working, and in each the equal line is the same change. Nothing in the files tells them from two changes, so it was undone.

**Fix.** [The log tells them apart](../equal-changes-in-an-import.md).

**Test.** `faults/imports/import-swallows-an-equal-addition.sh`, and `TestRandomImportsTellAnEqualChangeFromItsCopy`.
