# The case for `verify --since` raced its own pin

- **How it showed.** In one run of CI, `storage/verify-since-keeps-up-under-retain` gave up its set-up after 103 s: "too slow to verify twice in 10 s".
- **Cause.** Each verify holds its last version for 10 s. The case waited until the version before the proved one had gone, which every second round was held by the verify before. So it waited for 7 to 10 s,
  and then had only the gap between two verifies, about a second, before the proved version went too. With 12 busy loops on three cores, 1 of 19 such rounds lost, and each other round took under 5 s.
  That run of CI lost for longer, which did not repeat. The first guess, that a full verify goes on holding its oldest version, was wrong: it lets go as it ends.
- **Fix.** The product is as documented, and is unchanged. No script can prove a hold of 10 s on a machine of any speed, so a test with a fake clock does: `TestAVerifyHoldsItsVersionsAndItsLastForTenSecondsMore`.
  It fails if the last version is not held. The case now retains exactly back to the proved version, and keeps its other verdicts.
