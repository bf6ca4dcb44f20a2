# A request under a used id did nothing, and succeeded

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** An apply, revert, import or real run printed the receipt of another kind of run, and exited 0.
- **Cause.** A receipt was found by its id alone.
- **Fix.** [An id has a kind](../an-id-has-a-kind.md).
- **Test.** The script of this name, and `TestAnIDStandsOnlyForRequestsOfItsKind`.
