# A snapshot dropped the link that --keep named

**Who found it.** A tester of everyday use, a model that wrote none of the code.

**How it showed.** A run from the snapshot had no `~/state`.

**Cause.** Only the link's target was saved.

**Fix.** See [kept-link-makes-resume-repeat-turns](kept-link-makes-resume-repeat-turns.md).

**Test.** `faults/use/snapshot-drops-the-link-that-keep-names.sh`.
