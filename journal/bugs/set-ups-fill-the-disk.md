# Set-ups and idle caches filled a worker's disk

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** Copying a step's files used the last byte. The caches of steps that were not kept counted toward no limit. Kept results and idle caches kept a worker full for good.
- **Cause.** Room was compared only as a result was added, or just after a tenant's run, and never with all tenants together.
- **Fix.** A copy is made only in half of the free room. A check's `/cache` is its own, and counts. Four times a second, kept results are held to the free room, and idle caches together to four times that.
- **Test.** `TestATenantsResultsPushOutOnlyItsOwn`, `TestAnIdleCacheIsTrimmedOnceTheDiskIsShortOfRoom`, and the finder's four scripts.
