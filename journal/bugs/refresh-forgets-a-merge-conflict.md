# A refresh made git forget a conflict

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A refresh merged a rival's edit into a file that git had in conflict. `git checkout --theirs` then lost both of the agent's versions, and `git merge --abort` left the markers to land.

**Cause.** A move dropped a path from the index if it had several stages, even if the branch kept the file.

**Fix.** Each stage takes in the rival's change, as a staged file does.

**Test.** `faults/run git/refresh-forgets-a-merge-conflict`.
