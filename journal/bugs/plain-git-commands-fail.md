# Six plain git commands failed in a run

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** Each worked in a clone.

**Cause.** Each had its own.

**Fix.**

| command | cause | now |
| --- | --- | --- |
| `add` or `checkout` of a wildcard | no match was in the sparse index | the cone takes in one match |
| `add --renormalize` | it reads every file | it is `--update`, since nothing is converted |
| `archive` in a folder | that tree had no replacement | it is named to the worker |
| `revert -n A..B` | with no sparse directory left, git tried to make the index sparse after each step, and forgot which files were clean | such an index gets no sparse settings |
| `switch --orphan` | the empty tree was not named, so the cone was too small | it is named |

**Test.** `faults/run git/plain-git-commands-fail`.
