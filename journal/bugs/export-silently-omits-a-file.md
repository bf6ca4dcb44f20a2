# `export` left out files without a word

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** Files under a folder named `.GIT` were missing from an export that exited 0.

**Cause.** They are skipped because some file systems ignore case, and the report had no list for that.

**Fix.** The report has `Skipped`, and the command prints each path.

**Test.** `faults/libraries/export-silently-omits-a-file.sh`.
