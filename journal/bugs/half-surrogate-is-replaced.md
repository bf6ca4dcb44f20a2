# Half a surrogate pair was replaced

**Who found it.** A tester of the admitted caveats, a model that wrote none of the code.

**How it showed.** A campaign line with a non-UTF-8 file name, as Python's json writes it, is accepted with U+FFFD in its place, so the run commits to another file and the campaign succeeds.

**Cause.** `encoding/json` puts U+FFFD in its place.

**Fix.** Lines are also checked by a strict JSON decoder, which refuses this and names the place.

**Test.** `faults/admitted/half-surrogate-is-replaced.sh`.
