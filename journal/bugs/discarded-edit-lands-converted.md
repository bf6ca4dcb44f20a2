# A discarded edit landed converted

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After `git checkout -- .`, files landed with CRLF, in UTF-16 or with `$Id$` expanded, while the status was clean.

**Cause.** The workspace has blobs as git stores them, but git converted the files that it wrote.

**Fix.** `.git/info/attributes` turns every conversion and filter off.

**Test.** `faults/run git/discarded-edit-lands-converted`.
