# A kept result dropped a file that had been moved

- **Who found it.** A tester, a model that wrote none of the code, by reading.
- **How it showed.** A set-up step, or a check that was made ahead, moved a file of the workspace into an ignored folder. Such a file lands at its new path. When the result stood in for the step, only the removal landed.
- **Cause.** A record has a move as a removal and a new file, and a new file there is scratch.
- **Fix.** No record is made of programs that leave a workspace's file at a new path, so they run each time. Carrying a flag would not do: whether such a file lands also depends on what a later program puts at the paths that it came by.
- **Test.** The script of this name, and `TestALastRecordLosesNoFileThatWasMovedIntoScratch`.
