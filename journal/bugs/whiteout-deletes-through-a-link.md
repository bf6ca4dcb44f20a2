# A whiteout deleted through a link

- **Who found it.** A tester of what the code assumes of formats and libraries, a model that wrote none of the code.
- **How it showed.** When a layer swapped a folder and a link, files of the link's target were missing from the sandbox.
- **Cause.** Whiteouts were applied where they stood in the layer, and followed links.
- **Fix.** A layer's whiteouts all apply before its other entries, and follow no link. So a worker fetches and decompresses every layer but the first twice, which was not timed, and unpacks its images once more after the upgrade. `TestLayersApplyInOrder` has the other orders.
- **Test.** [faults/contracts/whiteout-deletes-through-a-link.sh](../../faults/images/whiteout-deletes-through-a-link.sh).
