# A repeated import hid the history

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** `git log` ended at one squashed commit.
- **Cause.** A revision was left to the commit that named it, though one that changes no file has no commit in git.
- **Fix.** One function decides which commit imported each revision, and the rest are the oldest commit's parents.
- **Test.** [faults/bridge/repeated-import-hides-the-history.sh](../../faults/imports/repeated-import-hides-the-history.sh).
