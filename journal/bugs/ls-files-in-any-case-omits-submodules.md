# `git ls-files` in any case omitted submodules

- **Found by.** A tester of the fixes, a model that wrote none of the code.
- **How it showed.** `git ls-files ':(icase)*zlib'` did not list the submodule `vendor/Zlib`.
- **Cause.** The sparse index was widened by the files that match, and a submodule is no file of the workspace.
- **Fix.** It is widened by every submodule's folder too.
- **Test.** `TestSubmodulesStayInARunsCommits`.

Where `ls-files` is answered by a search, as for a plain pattern, it still lists no submodule. It did not in 0.6 either.
