# An import is published in one step

- **Found by.** A model that reviewed the code found it by reading 9887434.
- **How it showed.** Marking an import's keys takes the deciding thread about a second for each 2M files.
- **Cause.** Every key must be marked changed at the one version, before the next commit is judged.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** `TestKnownAnImportIsPublishedInOneStep`, which is expected to fail. It counts the keys that the last step marks.

No fix was tried. Spreading the marks would have validation consult unpublished chunks, which changes the commit path and the snapshot.
