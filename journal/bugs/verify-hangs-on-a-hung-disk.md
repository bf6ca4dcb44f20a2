# `verify` hung on a hung disk

- **Found by.** A tester of the core, a model that wrote none of the code.
- **How it showed.** It printed nothing and never ended.
- **Cause.** Its calls had no limit, and such a store still answers probes.
- **Fix.** A store that takes 45 s over one answer is left out and named.
- **Test.** `TestAStoreThatAnswersOnlyProbesIsLeftOut`.
