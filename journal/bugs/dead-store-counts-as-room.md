# A store that was down counted as having room

- **Found by.** A tester, a model that wrote none of the code, found it by reading 9887434.
- **How it showed.** With one store full and another down, runs were accepted that could not be staged.
- **Cause.** Only low disks were counted.
- **Fix.** A majority must be up and have room, once any disk is low.
- **Test.** `TestRunsAreRefusedWithOneStoreFullAndAnotherDown`, which fails without the fix.
