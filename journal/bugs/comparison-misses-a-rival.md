# A comparison missed a rival's change

**Who found it.** A tester of the gaps that the journal admits, a model that wrote none of the code.

**How it showed.** `git diff --quiet v1 -- api` said that nothing differed. A rival then changed `api/schema`, and the run committed on that answer. Comparing the directory's ids did the same.

**Cause.** Reads were recorded where git opens a blob, and it opens none whose ids are equal.

**Fix.** A comparison of the present with an older commit, and a directory's printed id, are each one search whose result has every file's version. It uses no quota of reads. Two sides that both have the newest commit, as in `git diff origin/main`, need none.

**Test.** `faults/run git/comparison-misses-a-rival`, and `TestWhatGitShowsWithoutNamingItIsARead`.

**Cost.** `git diff HEAD~1` with no path, and `git ls-tree HEAD`, now conflict with any commit. That is more than the set of differing paths needs, but a search cannot hold that set. A store of 0.4 refuses the search, so stores must be upgraded before workers, as the changelog says.

**Tests changed.** `TestWhatGitShowsWithoutNamingItIsARead` asked that `git rev-parse HEAD:d` not depend on `d/f`, which is this bug. It now names another directory. `TestALongDiffGoesOnWhenAFileChangesUnderIt` needed a diff that had not yet read its last file. It is now `TestLongOutputOfGitGoesOnWhenAFileChangesUnderIt`, with `git grep HEAD` and the same assertions.
