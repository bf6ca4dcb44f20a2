# `bind` failed with `EINTR`

**Who found it.** A tester of the limits that the project admitted, a model that wrote none of the code.

**How it showed.** A Python program with a timer could not bind a socket in a sandbox.

**Cause.** [The automount](../scratch-automount.md) needed seccomp to hold `bind`, `openat2`, `inotify_add_watch` and `O_PATH`. A signal interrupts a held call, and no flag of the kernel's closes that gap wholly.

**Fix.** The automount is gone, and those calls are not held. Every sandbox has its volume from the start. That page has what this costs: 2,000 new sandboxes took 5.9 s, against 4.5 s.

**Test.** `sandbox/bind-fails-with-eintr`. `TestACommandThatWritesNoTemporaryFileGetsNoVolume` went with the automount. `TestFoldersThatGotNoVolumeFailTheirCommand` now expects its error when the folders are made.

**What is left.** `sendmsg` and `fallocate`, whose manuals list `EINTR`, are still held. So is `landlock_create_ruleset` now, for [the search of deleted files](innocent-run-killed-for-space.md).
