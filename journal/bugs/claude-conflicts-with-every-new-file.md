# Claude Code conflicted with every new file

**Who found it.** A tester that used the product as a new user would, a model that wrote none of the code.

**How it showed.** A run of Claude Code lost an attempt whenever another run added a file anywhere.

**Cause.** As it starts, it runs `git ls-files` with pathspecs that ignore case. Each was taken to reach every name. It also looks at `.git/index` without reading it, which counted as a listing of every name too.

**Fix.** Such a pathspec is recorded as a search for the names that it may match. The index is a read of the workspace only once its bytes are read. Its size, which hints at the number of names, is no read.

**Test.** `TestAListingInAnyCaseDependsOnlyOnWhatItMatches`.
