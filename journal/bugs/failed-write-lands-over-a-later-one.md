# A write that had failed landed over a later one

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A link was cut as `branch write` ended its input. The command failed, and the caller wrote and edited the file again. Then the old segment arrived, and the first content was committed.
- **Cause.** The one kill was lost in the same cut, and the worker took the end of the input whenever it came.
- **Fix.** Each reply to a write's input has a ticket, which ends that input for 2 s by the worker's clock. A client whose kill is not answered waits its ticket out before it reports the failure. A ticket that comes too late doubles the next one's life, so a slow link still writes. An empty write takes one more round trip.
- **What failed, and what is left.** On paper: failing a write whose file has changed meanwhile misses one whose start is late too, and a window after the last request lets in two late copies of a request. A client from before this sends no ticket, and is served as before. A failed `exec` may still run.
- **Test.** `TestNoRequestFinishesAWriteOnceItsCallerHasWaitedOutItsTicket`.
