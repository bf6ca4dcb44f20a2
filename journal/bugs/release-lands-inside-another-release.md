# A new release landed inside another

- **Who found it.** A tester who followed public reports of such merges, a model that wrote none of the code.
- **How it showed.** 1.9.1 was put before the subsection "Upgrading from 1.4" of 2.0.0, or in the middle of a sentence.
- **Cause.** Such a line was sorted as a release of its own.
- **Fix.** One that may belong to another release conflicts with every new release, and one whose number is out of order stays with the one before it. Refusing all that are out of order lost two real merges of the corpus, which this keeps.
- **Test.** `TestTwoNewReleasesLandWholeAndInOrder`.
