# `set_entry` added a final line feed

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It did so in a CRLF file too.
- **Cause.** The parser's padding was returned.
- **Fix.** It is taken off again.
- **Test.** [faults/rules/set-entry-adds-line-feed.sh](../../faults/merging/set-entry-adds-line-feed.sh), which fails at 9887434.

An existing test expected the added byte, and was corrected.
