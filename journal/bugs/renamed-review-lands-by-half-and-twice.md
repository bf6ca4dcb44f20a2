# A renamed review landed by half, and twice

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** A reviewer renamed a run's one new file. It landed without the run's counter, and `apply` landed it again.
- **Cause.** Only the review's own paths were looked at, so a rename read as a rejection.
- **Fix.** The review's files are followed through the renames that git finds. Still open: a review that was imported while reverted, and is then brought back, lands only its files.
- **Test.** "a renamed review" in `TestImportsProveWhatTheyLand`.
