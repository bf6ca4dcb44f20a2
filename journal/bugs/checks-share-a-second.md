# Two checks shared a second

- **Found by.** A tester of the build caches, a model that wrote none of the code.
- **How it showed.** A check that kept Python's bytecode in `/cache` passed on a broken file of the same size, in the fourth try. That is not the default.
  A check also saw a quickly rewritten file in the future, which no checkout does.
- **Cause.** A check's files have the time at which it starts, and two checks can start in one second. Its writes also followed the stored times.
- **Fix.** A layer is passed on, in the background, only once that second has ended. No run waits. Until then checks get the layer before.
  If there is none they start empty, which costs under a second, since the first check took no longer. A check's writes follow only the clock.
- **Other option,** judged on paper. Showing the files in the next second would make `make -q` fail after a build.
- **Test.** `TestACheckSharesNoSecondWithItsCacheAndHasNoFileInTheFuture`, which fails at 6771f1d.
