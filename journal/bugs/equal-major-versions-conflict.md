# Equal major versions conflicted

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** Two runs that each added, raised or removed `serde = "1"` conflicted. In 0.4 they merged.

**Cause.** [An earlier fix](equal-bumps-of-a-gradle-count-merge.md) took every string of digits for a count.

**Fix.** A dependency's requirement is no count, nor is a string of digits in a JSON lockfile.

**Test.** `faults/bridge/equal-major-versions-conflict.sh`.
