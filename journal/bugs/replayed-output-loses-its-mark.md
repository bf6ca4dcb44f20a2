# A replayed file landed with another mark, mode or time

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A check that was made ahead rewrote a read-only file, which landed writable. Earlier, its outputs lost their marks, and a kept `chmod` made a stale output current.
- **Cause.** A record made each changed file anew, from a few of its fields.
- **Fix.** A record only makes files where nothing was. A step that changes or removes a file runs each time, and a check ahead counts only if it leaves nothing that lands.
- **Test.** `TestOnlyAStepThatMakesNewFilesWithNewTimesCanBeRedone`, `TestACheckThatWasMadeAheadLandsWhatARealOneDoes` and `TestWarmChecksAndThoseMadeAheadEndAsColdOnesDo`.

A second tester found that a record parted equal times and lost a touched folder's, and that the `chmod` of `npm ci`, which changes nothing, kept a step from being kept. Equal times now stay equal, a step that touches a folder runs each time, and such a `chmod` is no change.
