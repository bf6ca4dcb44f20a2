# Equal bumps of a count in a Gradle catalog merged

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** Two runs each raised `versionCode` from "5" to "6", and both landed.

**Cause.** Only numbers were taken for counts, and a catalog can hold only strings.

**Fix.** A string of digits is a count in every JSON and TOML manifest, [unless it is a requirement](equal-major-versions-conflict.md).

**Test.** `faults/crossings/equal-bumps-of-a-gradle-count-merge.sh`.
