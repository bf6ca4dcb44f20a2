# A run committed after the disk had lost its temporary file

A volume is sparse, so a full disk fails a write only when the kernel writes it back. The program may then read zeros, with no error.
The worker looked for that four times a second, but only while the volume held a file, and at the command's end. `branchyard submit`, an open branch's commit and a snapshot came before either.
A run that wrote a nameless file, read it back and submitted was committed.

The worker now also looks after it has sealed the branch, and before it stores a snapshot. `TestNothingIsSavedAfterTheDiskLostATemporaryFile` covers it.

## Found beside it

A move waits five seconds for an open branch's commands. If the supervisor was killed for memory meanwhile, the move went on without one, so nothing could pack `/tmp` and `$HOME`, and they were lost with a notice.
The move now waits for the next supervisor. Running out of room during the packing itself was [fixed later](no-room-to-pack-scratch.md).
A supervisor that was killed during a commit lost nothing, whether the commit landed or met a conflict.
