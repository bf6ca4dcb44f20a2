# `entry` missed pins in a file with CR endings

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** In a `requirements.txt` whose lines end in a bare CR, `entry` found nothing, and `set_entry` landed a second, contradictory pin.

**Cause.** Lines were split only at LF, so the whole file was one comment. pip splits at CR too.

**Fix.** Tools differ on a bare CR, so no format but JSON is parsed if it has one. The typed calls fail with `EINVAL`, and edits conflict.

**Test.** `faults/rules/entry-misses-pins-with-cr-endings.sh`.
