# An item moved under an equal heading

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A server's item landed in the client's part.
- **Cause.** Equal headings were numbered by position.
- **Fix.** Their keys hold their number and the heading before, so a change among them replaces them.
- **Test.** [faults/rules/changelog-item-changes-section.sh](../../faults/merging/changelog-item-changes-section.sh), which fails at 9887434.
