# A second `after` dropped the first

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** A campaign's line with two "after" keys is accepted and silently loses the first, so it lands though that predecessor failed.

**Cause.** `encoding/json` lets the last of two keys win.

**Fix.** Lines are also checked by a strict JSON decoder, which refuses this and names the place.

**Test.** `faults/crossings/second-after-key-drops-the-first.sh`.
