# A merge tore a changelog's heading from its underline

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** With headings underlined by `+`, a merged subsection landed between an old heading and its underline. In a GNU outline, a `***` item landed under a rival's `**`.

**Cause.** Only four characters counted as underlines, and every line of two or more stars had one level.

**Fix.** Any punctuation but a backtick underlines a heading. In an outline, each further star is a level deeper. A paragraph in an outline still has the level of `**`.

**Test.** `faults/rules/changelog-heading-is-torn-from-its-underline.sh`.
