# Measuring a cache read all of its names into memory

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** A tenant's `/cache` with very many names in one folder took the worker's heap in proportion.
- **Cause.** The folder was read whole before its size was compared with the limit.
- **Fix.** It is read 256 names at a time.
- **Test.** `TestACacheIsMeasuredOnlyAsFarAsItsLimitAndRemovedWhole`.
