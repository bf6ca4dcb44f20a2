# Loading git's index used up the quota of reads

**Who found it.** It was a known issue of 0.4.

**How it showed.** A program that loaded `.git/index`, as `cargo build` can, had its run aborted in a workspace with more files than the quota.

**Cause.** The index has every file's id, and each was recorded as one read.

**Fix.** It is [one search of versions](comparison-misses-a-rival.md). The run still conflicts with any change, since it may have used any id. That now includes an edit that a merge rule would have excused.

**Test.** `faults/run git/index-uses-the-read-quota`.
