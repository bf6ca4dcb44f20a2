# Listings filled a worker's memory

- **Found by.** A tester of the limits, a model that wrote none of the code.
- **How it showed.** Twelve agents each ran `ls -R` on 300,000 files, and another tenant's open branch was killed for memory.
- **Cause.** Each listed name stays in the worker until its attempt ends, and was charged to nobody.
- **Fix.** A branch borrows 400 bytes and the name for each. If its tenant's share has no room, the attempt ends. An error for that one folder would let `find | xargs sed` land half of its work.
- **Test.** `TestListingsAreBorrowedAndOneThatDoesNotFitEndsItsAttempt`.
