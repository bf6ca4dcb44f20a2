# A repository's import named only some of its conflicts

**Who found it.** A tester of the fixes to imports, a model that wrote none of the code.

**How it showed.** Of 150 files that did not merge, it named 32, and did not say that there were more.

**Cause.** A stored receipt has only the first conflicts. Only a folder's import added the rest.

**Fix.** The client adds each path that it could not merge. Those past the first 32 come without the run that changed them.

**Test.** `faults/run imports/import-names-some-conflicts`.
