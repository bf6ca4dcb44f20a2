# A closed Go client took a later message

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** After `Close`, a `ReceiveWait` took the next message and returned an error.

**Cause.** The waiting call kept the blocking descriptor open, so the worker saw no hang-up.

**Fix.** `Close` shuts the socket down first.

**Test.** `faults/libraries/closed-go-client-eats-a-message.sh`.
