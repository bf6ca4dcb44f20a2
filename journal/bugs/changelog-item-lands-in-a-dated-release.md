# A changelog's item landed in a release that was cut without it

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** With a subsection such as "Dev dependencies", cutting "March 2025" swept a new item in. So did renaming "Unreleased" in some reStructuredText and GNOME files.
- **Cause.** A heading that looks like a release was tied only to others that do, by a fixed order of underlines.
- **Fix.** It is tied to every heading that may be above it. Underlines rank by first use, and a plain line ends a release only if it has the file's usual form.
- **Test.** `TestNothingThatIsAddedLandsInAReleaseThatWasCutWithoutIt`.
