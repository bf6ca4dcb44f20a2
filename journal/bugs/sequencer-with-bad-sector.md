# A sequencer with a bad sector exited at each start

- **Found by.** A model that also wrote the fix, by reading.
- **How it showed.** `Open` returned `EIO` every time.
- **Cause.** Only wrong bytes counted as damage.
- **Fix.** So does a file that twice cannot be read.
- **Test.** `TestABadSectorIsDamageAndOneFailedReadIsNot`, which fails without the fix.
