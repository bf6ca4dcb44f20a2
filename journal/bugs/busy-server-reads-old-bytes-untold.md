# A use of an old file was counted as told, or undid other repairs

**Who found it.** A model that wrote none of the change, by reading what happens between a report and its hearing. No release has it.

**How it showed.** A server in an open branch kept reading a file that a lost commit replaced. What it wrote from the old bytes landed, and nothing had said so.
If it read only after the caller had heard, the next commit said so, but also dropped the caller's repair of every other stale file.

**Cause.** Hearing of a report cleared every use so far, even those made after the report was written. Only the first read counts, so none came later.
And a use marked all of the branch's debts as untold, where it concerns one name.

**Fix.** Hearing clears only the uses that the report had, and a use withholds only its own name. A move between workers carries both.

**Test.** `faults/open-branches/busy-server-reads-old-bytes-untold.sh`.
