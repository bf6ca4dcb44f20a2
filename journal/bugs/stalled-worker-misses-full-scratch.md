# A stalled worker missed that a check's scratch space was full

- **Who found it.** The watch's author, by reasoning. A tester, a model that wrote none of the code, showed it by pausing the worker.
- **How it showed.** The check was refused room, deleted its file or exited, and passed.
- **Cause.** Room is polled, and a poll that came late did not even ask whether it had run out.
- **Fix.** A thread stops before it deletes or shortens a file, as it did before it exits. The tracer then looks for itself if the poll is overdue.
- **Still open.** Room that is freed in another way during the stall, as by closing a file that has no name. That would take a stop at every `close`, `open` and `munmap`, at about 16 µs each.
- **Test.** The script of this name. Its case `close` is expected to fail.
