# A run committed nothing after a restart that nobody heard of

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A helper process called `submit_or_restart` and went away. The call lost, the agent exited 0, and the run ended `committed` without its work.
- **Cause.** The branch was made afresh for a caller that would redo everything, and nothing noticed that the answer had not been delivered.
- **Fix.** If that answer cannot be sent, the agent is run again from the start.
- **Test.** [faults/branch/unheard-restart-commits-nothing.sh](../../faults/refresh/unheard-restart-commits-nothing.sh).
