# Collected output stayed after a copy

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** One store kept 300 MiB.
- **Cause.** The peer's receipt no longer named the pieces.
- **Fix.** A copy deletes them as it replaces the receipt.
- **Test.** [faults/store/outputs-leak-after-a-copy.sh](../../faults/storage/outputs-leak-after-a-copy.sh), which fails at 9887434.
