# A store with no shards can stay full (open)

- **Who found it.** A tester of the fixes to stores, a model that wrote none of the code.
- **How it shows.** One store of four had a disk of 165 MiB, and was low for a while under steady rewrites. Its own writes then took the last byte, and its shards moved to the others. It still had 165 MiB of bodies a minute later, when the trial ended. That happened in three of four trials, two of them with a build from before the latest fixes to stores. No run failed, and `verify` passed.
- **Cause.** By reading: a scrub deletes a segment only after it has written to the database and flushed it, and those writes wait for room. Which write took the last byte was not traced.
- **Fix.** None was tried. With 2 MiB more, the store frees its bodies by itself.
- **Test.** `faults/store/store-with-no-shards-stays-full.sh` fills the disk with another file, and failed in three of three runs. It is marked as a race, since the filler must get the reserve before the store does.
