# A change to a submodule did not land

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After `git rm sub`, the run committed only `.gitmodules`.

**Cause.** Nothing compared the submodules in the index with the imported ones.

**Fix.** Such a run ends `nested_edit`, with its changes kept.

**What failed on the way.** The check first ran after the seal, where listing the changes fails, or in an open branch hangs.

**Test.** `TestAnEditThatOnlyGitHoldsInANestedTreeIsKept`.
