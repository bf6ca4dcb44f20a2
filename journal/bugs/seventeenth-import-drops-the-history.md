# The seventeenth import dropped the history

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** Earlier pull requests' ids were unknown, and blame lost their authors.
- **Cause.** At sixteen packs, one with only the new revision's ancestors took the place of all.
- **Fix.** The client fetches the newest packs and joins them. The manifest goes on listing the newest 3,000 revisions.
- **Test.** [faults/bridge/seventeenth-import-drops-the-history.sh](../../faults/imports/seventeenth-import-drops-the-history.sh).
