# An import is published in one step

- **Found by.** A model that reviewed the code found it by reading 9887434.
- **How it showed.** Marking an import's keys takes the deciding thread about a second for each 2M files.
- **Cause.** Every key must be marked changed at the one version, before the next commit is judged.
- **Fix.** The [keys](../stalls-and-storms.md#imports) and the [directories](../the-last-stalls.md) are prepared in steps.
- **Test.** `TestALargeImportIsPublishedInBoundedSteps` and `TestAnImportsDirectoriesAreMadeInBoundedSteps`.
