# A test gave a disk's room back late

- **Found by.** A model that also wrote the fix, in a run of CI.
- **How it showed.** `TestAGatewayWithAFullDiskRefusesOnlyLargeFiles` failed once: an import got `ENOSPC` after the disk had been freed.
- **Cause.** The test freed it by closing a file with no name. A child that another test is starting has a copy of that descriptor, and the room comes back only when that one closes too.
- **Fix.** The test truncates the file first. Its checks are unchanged.
- **Test.** None was kept. In a scratch program that starts children all the time, the room was still missing after 96 of 100 closes, and after none of 100 truncations.

With the truncations run after the closes, on the same disk, 15 missed too. Those were put down to children that still held the earlier files.
