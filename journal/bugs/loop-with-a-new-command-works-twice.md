# A loop that redoes its work with a new command does it twice

- **Found by.** The tester who fixed [the rest of its kind](old-repair-does-its-work-twice.md).
- **How it shows.** A script answers each exit 6 of `branch commit` with a command that adds one to a file, and never looks at what is stale. After a failed check it lands two.
- **Cause.** A command that the branch has not run before is taken for a mend. Their effects do not differ.
- **Fix.** A failed check ends the run, unless the caller has asked to mend. It then has its own exit code, 7, from `submit` too. The guessing from repeated commands is gone.
- **Test.** [faults/checks/loop-with-a-new-command-works-twice.sh](../../faults/checks/loop-with-a-new-command-works-twice.sh).
