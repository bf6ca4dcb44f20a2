# A check's visit made a private file readable

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** A check went to `origin/main` and back, and the run's new 0600 file landed as 0644.

**Cause.** A file that git made anew took its permission bits only from the trunk's.

**Fix.** In a check it takes those of the run's own commit first.

**Test.** `faults/run checks/check-visit-opens-a-private-file`.
