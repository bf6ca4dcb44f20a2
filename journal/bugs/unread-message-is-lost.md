# An unread message is lost

- **Who found it.** A tester of clients' records, a model that wrote none of the code.
- **How it showed.** An agent sent two receives at once and read neither reply. Only the second message went back. An open branch also forgot such a message once it moved, and so did its snapshot.
- **Cause.** Any next request counted as proof that the last reply had been read. Nothing saved the mark that an agent must run again.
- **Fix.** A reply stays at stake until the kernel says that the socket has been read. If a later reply follows it and something is unread, nobody can tell which, so the agent runs again. A move and a snapshot carry that mark.
- **Test.** `faults/record/unread-message-is-lost.sh`.
