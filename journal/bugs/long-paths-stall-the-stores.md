# Long paths stalled the stores

**Who found it.** A tester of the limits, a model that wrote none of the code.

**How it showed.** After one tenant had landed 12,000 paths of 4 KB, every lookup of an uncached name took milliseconds, and large commits stalled the store.

**Cause.** Each index block held one such key, so a table's top-level index had them all. The block cache did not keep it, and each lookup read it again.

**Fix.** Index blocks have 256 KiB. Old tables get them as they are compacted. The tester's script passed on 8 cores even before, so the test counts bytes: 100 lookups read 114 MiB, and now 0.5.

**Test.** `TestLongPathsDoNotMakeOtherLookupsRereadAnIndex`.
