# An import dropped the tags of earlier ones

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** `git describe` named the release before.
- **Cause.** The manifest got only the tags under the newest revision.
- **Fix.** It keeps the earlier ones too, up to 4,000 in all. So deleting a tag in the repository no longer removes it.
- **Test.** [faults/bridge/pull-request-import-drops-tags.sh](../../faults/imports/pull-request-import-drops-tags.sh).
