# An ignored backup of `sed -i.bak` landed

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It had come by a rename.
- **Cause.** A renamed file was never scratch.
- **Fix.** It is scratch while its old path has a file again.
- **Test.** [faults/branch/sed-backup-lands.sh](../../faults/agents/sed-backup-lands.sh), which fails at 9887434.

The manual had promised the opposite, so the changelog lists it.
