# A repeated `revert --all-of` committed again

- **Who found it.** A tester of refreshes and repairs, a model that wrote none of the code.
- **How it showed.** A tenant repeated `revert --all-of` for its own commits. The second one committed, and `revert FIRST` then ended `already_done` though the work was still gone.
- **Cause.** The first revert is itself one of the tenant's commits. So the second undid it, and then undid the commits again.
- **Fix.** A revert is passed over if all that it undid is in the range, and no commit that still stands lies between, unless its check added changes. It costs a read of each revert's list of changes.
  Passing over every such revert would be simpler, but undoing a commit in between could then need a merge that the whole chain does not.
- **Test.** `faults/refresh/repeated-revert-all-of-commits.sh`.
