# A backup that was copied in undid a rival

- **Found by.** A tester of git in a run, a model that wrote none of the code.
- **How it showed.** After a refresh, an agent unpacked its older archive in `/tmp` and copied it in with `cp -r`. The run committed without a rival's change.
- **Cause.** Only git and unpackers were judged. `cp` counted as the agent's own edit, since `sed … > /tmp/f; cp /tmp/f f` is one.
- **Fix.** The two differ in the age of the source. After a refresh, the worker looks at the files that a writer has open for reading. If one is older than the refresh and has the size of the result, that is a copy, and must not bring back text that a rival has replaced. A rename counts likewise, and so does all that `rsync`, `cpio`, `pax` and `bsdtar` write.
- **Test.** `TestACopyFromBeforeARefreshUndoesNoRival`.

The first version missed `mv` from `/tmp`, which removes its target before it opens its source, and a backup inside the workspace, whose descriptor the worker cannot stat.
A program that closes its source before it writes, a copy that has been copied again since the refresh, and `rm` of a rival's new file are still the agent's own edits.

**Cost.** After a refresh, Python wrote 2,000 new files for 930, 1,000 and 980 ms of the worker's CPU, and for 870, 960 and 890 before, in turn on a busy machine. A check pays the same once git has handed out a file.
