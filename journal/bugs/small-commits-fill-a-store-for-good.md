# Small commits filled a store for good

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** Fifty runs of 5 MiB staged at once on a store of 100 MiB. All waited for room, none ended, and new runs were refused.

**Cause.** A store blamed only a commit whose own bytes would clear its margin.

**Fix.** It adds up the commits that wait. If they would clear the margin together, it blames the largest, as many as that takes.

**Test.** `TestSmallCommitsAreBlamedTogetherIfThatMakesRoom`.
