# git log said that a submodule was deleted

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** `git log --name-status` listed a submodule as deleted by a commit that changed a file beside it.

**Cause.** Imported trees have submodules, and the trees of later commits had none.

**Fix.** Where there is an imported history, later trees take their submodules from the notes. `git submodule` still sees none, so it clones nothing into the workspace.

**Test.** `faults/run imports/log-says-a-submodule-was-deleted`, and `TestSubmodulesStayInARunsCommits`.
