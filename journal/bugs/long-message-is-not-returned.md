# A long message was taken and not returned

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A message of over 64 KiB that was received through the API's `Run` left its mailbox, and the result had no output.
- **Cause.** Only short output came with a result, and some callers cannot read the stream that has the rest.
- **Fix.** The output of a run of typed effects comes with its result, up to 32 MiB.
- **Test.** [faults/clients/long-message-is-not-returned.sh](../../faults/commands/long-message-is-not-returned.sh).
