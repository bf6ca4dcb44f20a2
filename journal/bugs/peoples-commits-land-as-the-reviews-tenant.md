# People's commits landed as a review's tenant

- **Who found it.** A tester of imports, a model that wrote none of the code.
- **How it showed.** The operator imported a branch with a person's commit and a tenant's review. `revert --all-of` that tenant undid the person's commit, and pausing it stopped the import.
- **Cause.** The fix for [a review's other effects](imported-review-loses-the-other-effects.md) gave the whole import to the run's tenant, whatever else it had.
- **Fix.** The import is the tenant's only if it changes no file but those of that tenant's reviews. A review that has only files and no check must also come with no other commit. Otherwise the import is the operator's, or is refused if the review needs its tenant. A person's edit to a file of such a review still lands with it, since that is how a reviewer mends a failed check.
- **Test.** "a review beside people's commits" in `TestImportsProveWhatTheyLand`.
