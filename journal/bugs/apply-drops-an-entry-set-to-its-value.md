# `apply` dropped an entry that was set to its own value

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A dry run set `a` to the value that it had, a rival changed it, and `apply` landed without it.

**Cause.** `apply` merged bytes, in which such an edit is nothing.

**Fix.** It depends on those entries, and no longer fits if one has changed.

**Test.** `faults/record/apply-drops-an-entry-set-to-its-value.sh`.
