# An unread message ran its agent again for ever

- **Who found it.** A tester of the fixes to repairs and clients, a model that wrote none of the code. Release 0.4 does not have it.
- **How it showed.** An agent that left one message's reply unread and then received another never ended, whatever its `--timeout` and `--max-attempts`.
- **Cause.** The first message cannot be put back, so the agent is run again. No conflict counts that rerun, and each has a new time limit.
- **Fix.** The run aborts after five such reruns, or at once in the last attempt that its caller allowed.
- **Test.** `faults/libraries/unread-message-reruns-for-ever.sh`.
