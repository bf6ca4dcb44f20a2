# Scratch space was unwritable without a cipher

**How it showed.** On a kernel whose `xts` and `cts` modules cannot be loaded, `doctor` passed and the worker was up, but no run could make a file in `/tmp`: "Package not installed".

**Cause.** The worker looked only for ext4's feature in `/sys`. Adding a key and setting a policy load no cipher. The first file does.

**Fix.** At its start, a worker makes a volume and stores a file in it. If that fails, scratch space is in memory, and `doctor` says why. This replaces the three separate probes. If the disk is full, the trial's volume is in memory, so a worker that starts on a full disk still uses it once there is room.

**Test.** `TestADiskThatCannotHoldAVolumeIsFoundAtTheStart`. The missing cipher needs another kernel, and was tried by hand with Debian's 6.12 under QEMU, after `sysctl kernel.modules_disabled=1`.
