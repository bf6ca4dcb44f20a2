# git clean deleted a file under a new read prefix

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** After a live tenant got another read prefix, git called an edited file there untracked, and `git clean` deleted it.

**Cause.** Trees were filtered by the prefixes once, and kept.

**Fix.** A trunk has one view of prefixes, which a snapshot keeps. When the tenant's differ, the repository moves to a trunk with new ids. Earlier commits lack the new files, and so count as superseded.

**Test.** `faults/run git/wider-prefix-makes-clean-delete`.
