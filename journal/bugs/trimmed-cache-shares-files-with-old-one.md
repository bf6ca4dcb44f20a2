# A trimmed cache shared its files with the old one

**Who found it.** A tester of the mount, a model that wrote none of the code.

**How it showed.** A live run's writes reached the new cache but its new files did not, so later runs found a tool half upgraded.

**Cause.** The trimmed cache was made of hard links.

**Fix.** It is a copy, and an entry is copied only while none of its files is being written. That costs the time and the disk for up to three quarters of the limit. Pipes and sockets are left out.

**Test.** `faults/mount/trimmed-cache-shares-files-with-old-one.sh` and `TestATrimmedCacheSharesNoFileWithTheOldOne`.

**Changed test.** `TestAFullCacheIsTrimmedForLaterCommandsOnly` watched the count of links, and woke its live command through a linked pipe. It now uses the old folder for both.
