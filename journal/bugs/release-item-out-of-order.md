# A release's own item jumped the queue

- **Found by.** The checker of a tester, a model that wrote none of the code, found it in a record of 11,782 runs under faults. It was not in 9887434.
- **How it showed.** An item that came with a release stood above one that had committed earlier.
- **Cause.** [An earlier fix](changelog-edited-item-moves.md) took any item that gave way to another for reworded, though a release had only moved it.
- **Fix.** An item that is still in the file is not reworded.
- **Test.** `TestAReleasesOwnItemFollowsThoseCommittedBefore`, which fails without the fix.

My first attempt to repeat it passed, because the section had two items.
