# An intent to add cut the index short

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** After `git add -N src/new.c` and `git reset -- '*.md'`, tracked files showed as untracked. `git clean` deleted them, and that landed.

**Cause.** A wildcard has git expand a sparse index. Git 2.39 makes it sparse again by its cached tree, which has no count for a directory with an intent to add.

**Fix.** A command that may write an index with such an entry gets no sparse one. Only a plain `commit` or `reset` still does.

**Cost.** Apart from `add`, those commands take time and memory by the workspace's size while the intent lasts. That was not timed.

**Test.** `faults/run git/reset-after-add-n`, and `TestAnIntentToAddLosesNothingOfTheIndex`.
