# A search put a secret in the receipt

**Who found it.** A tester of tenants' guards, a model that wrote none of the code.

**How it showed.** When `grep -rF "$KEY"` conflicted, the receipt showed the key with a backslash before each `.` and `+`.

**Cause.** The runtime turns fixed text into a pattern, and the mask did not know that form.

**Fix.** `secrets.Of` lists each form in which the runtime itself writes a value.

**Test.** `faults/tenants/search-puts-a-secret-in-the-receipt.sh`.
