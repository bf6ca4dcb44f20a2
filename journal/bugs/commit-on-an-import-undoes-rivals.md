# A commit on an import was rebased into a revert

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** A run began on an imported commit, committed and refreshed. The rival's changes then showed as staged, and `git reset --hard` undid them.

**Cause.** A directory that git had been served was loaded while the new trunk was half built. It looked like the newest, and so was listed at the head.

**Fix.** A directory is listed at the head only once its trunk has all its commits.

**Test.** `faults/run git/commit-on-an-import-undoes-rivals`.
