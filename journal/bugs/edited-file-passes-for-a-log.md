# An edited file passed for a log that had grown

**Who found it.** A model that wrote none of the change, by looking for another way to an edit that keeps a file's base version.

**How it showed.** A rival changed a file's first line under the rule `lines`, and the policy then gave the file the rule `append`. After a refresh, a reader went on at its old offset in the new bytes.

**Cause.** A file that has the rule `append` now, and the same base, was taken to have had only additions.

**Fix.** That holds only if the policy has not changed since the branch saw the file.

**Test.** `faults/refresh/edited-file-passes-for-a-log.sh`.
