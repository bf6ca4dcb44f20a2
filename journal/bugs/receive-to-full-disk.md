# A message that could not be written looked like none

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The exit code was that of an empty mailbox.
- **Cause.** Every failure exited 1.
- **Fix.** It exits 5, and names the run whose log has the message.
- **Test.** [faults/clients/receive-to-full-disk.sh](../../faults/agents/receive-to-full-disk.sh), which fails at 9887434.
