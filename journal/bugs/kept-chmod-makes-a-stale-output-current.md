# A kept set-up's chmod made a stale output current

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A step only set the mode of a committed output. In a warm check `make` then built nothing, and a bad change landed.
- **Cause (read).** The replay wrote the file again, which made it newer than its source.
- **Fix.** It came with the work between 0.6 and commit 09990c31, and which change made it was not traced.
- **Test.** The finder's script fails on 0.6 and passes now. It is not in CI, and no test here is known to fail without the fix.
