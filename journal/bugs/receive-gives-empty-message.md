# `message receive` gave an empty message

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After a lost reply under `retain`, it exited 0 with no bytes.
- **Cause.** The client could not tell collected output from none.
- **Fix.** A result says `output_lost`, and the command exits 5 and names the run.
- **Test.** [faults/clients/receive-gives-empty-message.sh](../../faults/agents/receive-gives-empty-message.sh), which fails at 9887434.
