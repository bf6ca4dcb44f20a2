# A test's stalled import missed its broken connection

**Who found it.** CI, once, on a busy machine.

**How it showed.** `TestAnImportThatWasAcceptedIsNeverRefused` gave up waiting for its 32 imports to be under way.

**Cause.** Each import's files came from a function that blocked until the test's end. If the connection broke, as it does after 3 s of silence,
the client could not send that import again. Pausing the gateway for 4 s gave the same failure. The logs of the first one do not show whether that was its cause.

**Fix.** The function yields another file every 10 s, so the client notices and sends again. With the same pause, the test passes. Its assertions are unchanged.
