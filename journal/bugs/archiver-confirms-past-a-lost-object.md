# An archiver confirmed versions past a lost object

- **Found by.** The tester who fixed [the same for a base](archiver-confirms-without-a-base.md).
- **How it showed.** A segment was deleted under a running archiver. It went on confirming, so `status` showed no lag. A restore refused the object by name, and gave only the versions before it.
- **Cause.** A running archiver listed only the bases. One that was started again saw a missing segment, but no missing part.
- **Fix.** It [keeps looking](../a-continuous-archive.md#a-lost-object) for every object that the newest version needs. After a loss it names the object, withdraws its confirmation and writes a new base. A base no longer resumes from a note whose parts are gone.
- **Test.** The script of this name, and `auditor_test.go`.
