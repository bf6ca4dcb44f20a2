# A second move hid what the first had lost

**Who found it.** A tester of runs, a model that wrote none of the code.

**How it showed.** After two moves the next `exec` did not say that `$HOME` had been left out.

**Cause.** The second notice replaced the first.

**Fix.** A notice that nobody has had moves with the branch, and the next is added to it.

**Test.** `faults/runs/second-move-hides-lost-scratch.sh`.
