# A commit without a reflog passed for fetched

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A commit in a nested clone was lost after `git tag` and `git gc`.

**Cause.** Any packed tag was taken to have come with the clone.

**Fix.** That holds only until `gc` has packed the branches too.

**Test.** `TestAnEditThatOnlyGitHoldsInANestedTreeIsKept`.
