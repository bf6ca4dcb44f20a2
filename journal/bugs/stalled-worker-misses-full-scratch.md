# A stalled worker missed that a check's scratch space was full

- **Who found it.** The watch's author, by reasoning. A tester, a model that wrote none of the code, showed it by pausing the worker.
- **How it showed.** The check was refused room, deleted its file or exited, and passed.
- **Cause.** Room is polled, and a poll that came late did not even ask whether it had run out.
- **First fix.** A thread stopped before it deleted or shortened a file. That missed closing a file that has no name, and `O_TRUNC`.
- **Fix.** Nothing is polled: the tracer [reads the result](../watching-a-check.md#room-is-no-longer-polled) of each call that takes room.
- **Test.** The script of this name.
