# A whiteout under a lower layer's link was ignored

**Who found it.** A tester of the fixes to the queue and to images, a model that wrote none of the code.

**How it showed.** A layer added one file and deleted another through a link of a lower layer. The addition followed the link, and the deletion was dropped. A layer that hard-linked a lower file and deleted its old name was refused. Both worked in 0.4.

**Cause.** [The fix of whiteouts that deleted through links](whiteout-deletes-through-a-link.md) followed no link at all, and applied whiteouts before hard links.

**Fix.** The links that a layer replaces go first. Whiteouts then follow those that are left, which takes one more reading of a layer that has an entry under one. Lower files that a layer links to are held aside until it is applied.

**Test.** `faults/queue/whiteout-under-a-lower-link-is-ignored.sh`, and more orders in `TestLayersApplyInOrder`.

**What failed.** Simply following links brought the first bug back.
