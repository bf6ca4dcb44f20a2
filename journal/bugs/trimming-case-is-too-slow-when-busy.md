# A case could not trim the log in time on a busy machine

- **Found by.** A run of the stores' cases, twelve at once on cores that other work shared.
- **How it showed.** `storage/store-never-copies-past-trim` gave up its set-up: "the logs were not trimmed".
- **Cause.** The log is cut at its second newest snapshot, and the case has 160 s to write enough for a third. With its files listed, the same load took 99 s of those. Nothing stood still.
- **Fix.** It judges speed, so it runs in the quiet lane, unchanged.
