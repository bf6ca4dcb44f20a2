# An unpopped stash was lost

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** An agent stashed its fix to see a test fail, and exited. The run landed only the test, and the fix was kept nowhere. So was a commit in an ignored clone.

**Cause.** Nothing looked at the workspace's stash, or into an ignored clone.

**Fix.** The run still commits. Such work is first stored as the kept changes of a run of its own, which the receipt and the output name. An abort would have failed every agent that leaves an experiment behind.

**What failed on the way.** The first version missed the autostash of an unfinished merge, and an edit that only the index had.

**Test.** `TestWorkThatIsPutAsideIsKeptAndNamed`.
