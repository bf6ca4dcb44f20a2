# Some tenants get less than their share

- **Found by.** Testers, models that wrote none of the code, found it in the audit and the model at 9887434.
- **How it showed.** With no fault, 107 of 200 fresh mixes (seeds 73001 on) have a short window, and in 15 a tenant that never floods has one. Goodput is 59%.
- **Cause.** Where a tenant that never floods was short in the first 100 seeds, it had wide commits, or long readers of files that a flood rewrote. In a like mix that was traced (seed 20, `-flood hot-writer`), about half of the readers' attempts lost to the flood. Those are not owed as received, and their tenant's weight was at its cap for most of that time.
- **Fix.** None yet: it is a [known issue](../../docs/known-issues.md).
- **Test.** `TestKnownShortShares`, which is expected to fail for five kinds.

[A jam](jam-with-idle-workers.md) and [the measure of lag](../one-measure-of-lag.md) have what was tried. Nothing new was tried for wide commits, or for two floods.
