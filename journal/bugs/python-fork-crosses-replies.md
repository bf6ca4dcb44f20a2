# Forked Python processes got each other's files

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A pool of processes read files through the `Branch` that their parent had made, and got the answers to each other's calls.
- **Cause.** They shared one socket, and the lock held only within a process.
- **Fix.** Each process has its own connection.
- **Test.** [faults/clients/python-fork-crosses-replies.sh](../../faults/python/python-fork-crosses-replies.sh).
