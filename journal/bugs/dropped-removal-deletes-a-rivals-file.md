# A dropped removal deleted a rival's file

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A snapshot had turned a file into a folder. After a restore, a refresh said that this was dropped, yet the commit deleted the file.

**Cause.** Dropping the writes that had been put back passed over a path that was now a folder.

**Fix.** It passes over none.

**Test.** `faults/record/dropped-removal-deletes-a-rivals-file.sh`.
