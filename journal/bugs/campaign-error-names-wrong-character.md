# A campaign's error named the wrong character

**Who found it.** A tester of everyday use, a model that wrote none of the code.

**How it showed.** A campaign line with a no-break space or curly quotes is refused for an accented letter that is not in the file.

**Cause.** `encoding/json` shows a byte as if it were a character.

**Fix.** Lines are also checked by a strict JSON decoder, which refuses this and names the place.

**Test.** `faults/use/campaign-error-names-wrong-character.sh`.
