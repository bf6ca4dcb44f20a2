# A record forgot files in a folder that the run had removed

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A step or a check made such a folder again. Whoever got its record had empty folders, so a bad change landed, good ones failed, or the check's files were lost.
- **Cause.** An entry that the run had changed counted as written only if its name had been noted, and no name is noted under a folder that a program made.
- **Fix.** Any change to a removed entry is a write. A check that writes what lands is no longer replayed at all.
- **Test.** `TestARecordHasTheFilesOfAFolderThatTheRunRemoved`, and `TestWarmChecksAndThoseMadeAheadEndAsColdOnesDo`.
