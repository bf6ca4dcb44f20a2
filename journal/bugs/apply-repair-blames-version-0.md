# `apply --repair` blamed version 0

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A context key was said to have changed at version 0, by no run.

**Cause.** Its version was never looked up.

**Fix.** It is. Where no version is known, as for a deleted key, every report now leaves it out.

**Test.** `faults/record/apply-repair-blames-version-0.sh`.
