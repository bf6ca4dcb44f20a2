# A changelog item landed under an indented heading

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** An item landed under a rival's ` [Incompatible Changes]`, in its ` ## 1.1`, or inside its HTML comment.
- **Cause.** No indented line was a heading, and the only block was one between backticks.
- **Fix.** An indented line is a heading if it has a heading's form or a list follows it, unless it continues an item. Such headings nest by their margins. Comments and fences of either kind are never split, and one with no end is no block. The cost: in a GNU ChangeLog, a summary line now heads the items below it. Two edits that each put one above the same items conflict, which was new in 24 of the 52 real files tried.
- **Test.** [faults/tools/changelog-item-under-indented-heading.sh](../../faults/merging/changelog-item-under-indented-heading.sh), and `TestAnItemStaysOutOfIndentedSectionsAndOfBlocks`.
