# Listings filled a worker's memory

- **Found by.** A tester of the limits, a model that wrote none of the code.
- **How it showed.** Twelve agents each ran `ls -R` on 300,000 files, and another tenant's open branch was killed for memory.
- **Cause.** Each listed name stays in the worker until its attempt ends, and was charged to nobody.
- **Fix.** Each counts as 400 bytes and its name of its tenant's memory, so a worker that is short evicts the right run. Past half of the worker's memory, the attempt ends. An error for that one folder would let `find | xargs sed` land half of its work.
- **What failed.** They were first borrowed from the branches' eighth. A tester showed that 36 agents on 60,000 files then lost runs that had all landed before.
- **Test.** `TestListingsAreBorrowedAndOneThatDoesNotFitEndsItsAttempt`.
