# An import dropped a line that an agent had added too

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** Both sides appended the same line, and the import exited 0 with one of the two. The manual says that they conflict.

**Cause.** Equal files were taken to agree before the rule was asked.

**Fix.** Under `append` and `changelog`, the question comes first. Under `keys`, equal files still agree, so one of two equal steps of a count is lost. Asking that rule would also refuse a version's bump that git had only copied, and any equal change to a file that it cannot parse, so that was not done.

**Cost.** A tester of the fix found imports that passed before and now conflict, if they add to a changelog: an amended or squashed copy of an imported commit, a review branch whose run was applied,
the same `--base` import twice, and after a `restore`, a newer branch that was exported with `--squash`. An export and a rebase mended the amended ones. The fix stays, since the old fault was silent.

**Test.** `faults/bridge/import-swallows-an-equal-addition.sh`. Its case `count` is expected to fail.
