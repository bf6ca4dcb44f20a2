# An item was swept into a release

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It was written under `Unreleased`.
- **Cause.** A subheading or sentence that looked like a release closed the real one, and GNU's headings were taken for items.
- **Fix.** Such a heading's key holds those that its markup puts it under, and GNU's form is read as headings.
- **Test.** [faults/rules/changelog-swept-into-release.sh](../../faults/merging/changelog-swept-into-release.sh), which fails at 9887434.
