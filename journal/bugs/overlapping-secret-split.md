# A secret that overlapped another showed if a write ended inside it

- **Found by.** A property test that compares every split of a stream with the whole text.
- **How it showed.** With the secrets `abc` and `cde`, writing `abcd` and then `e` gave `***de`.
- **Cause.** An end that might begin a secret was held back only if it began outside a match.
- **Fix.** The match that it overlaps is held back with it. That is less than twice the longest secret. Holding the whole chain of matches would have no bound.
- **Test.** `TestEverySplitOfAStreamIsMaskedLikeTheWhole`.

The [faster masking](output-takes-uncounted-cpu.md) did not cause this: it agreed with the code before it on 500,000 random cases.
