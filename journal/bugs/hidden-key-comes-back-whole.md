# A hidden key came back in another case

- **Found by.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A host repeated the key as a header's name, with some capitals, and the run read all of it.
- **Cause.** The mask knew the key as it is, in lower case and in upper case.
- **Fix.** It ignores case. The same tester read a replaced key from a host that lists its past requests, which is still open.
- **Test.** `TestAKeyIsMaskedInAnyCase`.
- **Open.** `faults/coding-agents/replaced-key-comes-back.sh`.
