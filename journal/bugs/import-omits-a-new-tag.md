# An import left out a new tag

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** After importing a tag of a commit that had been imported, `git describe` named the release before.
- **Cause.** With no new commit, the packer never looked at the tags.
- **Fix.** It brings them in a pack that counts as no import.
- **Test.** [faults/tools/import-omits-a-new-tag.sh](../../faults/imports/import-omits-a-new-tag.sh), and `TestATagComesWithoutANewCommit`.
