# A long refresh hid a dropped edit

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** After a rival changed 300 files, both coding agents cut the hook's text short, and the run committed without its edit.

**Cause.** The list of paths had no bound, crowded out the dropped edit's diff, and was acknowledged whole.

**Fix.** A hook prints as many items as fit, and acknowledges only those. The rest comes with the next hook, or turns the commit back. No list of names crowds out a dropped edit.

**Test.** `faults/clients/long-refresh-hides-a-dropped-edit.sh`, and `TestAHooksPagesAreShortAndTellEverything`.
