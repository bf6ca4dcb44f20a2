# A check made ahead spent a good run's read quota

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A run was checked ahead on a change that read the whole tree and never landed. It then ended `read_quota`, with nothing kept.
- **Cause (read).** The branch that was thrown away shared the run's one map of counted reads.
- **Fix.** It came with the work between 0.6 and commit 09990c31, and which change made it was not traced.
- **Test.** The finder's script fails on 0.6 and passes now. It is not in CI, and no test here is known to fail without the fix.
