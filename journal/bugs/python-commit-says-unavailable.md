# Python said `unavailable` of a commit that could land

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it.
- **How it showed.** The gateway went between two polls of a parked commit, and the error was no `OutcomeUnknown`.
- **Cause.** Each poll forgot that the one before had been taken.
- **Fix.** The doubt is carried over.
- **Test.** [faults/clients/python-commit-says-unavailable.sh](../../faults/python/python-commit-says-unavailable.sh), which fails without the fix.
