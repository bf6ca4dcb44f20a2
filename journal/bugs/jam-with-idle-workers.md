# A jam with idle workers starved long readers

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They got 35 to 53% of their share, and later 50 to 70%.
- **Cause.** We first blamed lag, which was taken only at the real pace. But the readers raised the cluster's mean of reads, so they did not count as broad. They held by age, and older writers overrode them until their fifth attempts.
- **Fix.** A run is compared with the commit that it lost to: see [who-a-run-lost-to](../who-a-run-lost-to.md).
- **Test.** [faults/shares/jam-with-idle-workers.sh](../../faults/tenants/jam-with-idle-workers.sh), and `TestReadersAndTheWritersOfTheirFilesBothGetTheirShares`.

The script is still marked as a race. It usually passes, but gave 78% once on two cores that other programs kept busy.
