# A review's branch made any equal change a copy

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A pull request raised a count as an applied run had. It was dropped, because the repository had that run's review branch. A second pull request that shared one other edit with the first was dropped too.
- **Cause.** A branch's name, a review of any run, any later export and one shared edit each passed for proof.
- **Fix.** Only [the revision's own commits](../equal-changes-in-an-import.md) count. A squashed review that has lost its trailers now conflicts.
- **Test.** `TestRandomImportsTellAnEqualChangeFromItsCopy`.
