# An image with a hard link to a whiteout could not start

- **Who found it.** A tester of ordinary use, a model that wrote none of the code.
- **How it showed.** It was accepted, and its runs ended `cannot_start`.
- **Cause.** A whiteout is never written, so the link had no target. `image add` checked no link.
- **Fix.** The link is an empty file. Links to their own name, and to a lower layer's device, unpack too. `image add` now runs the worker's unpacking with empty files, and so refuses what a worker would. That takes an inode in `$TMPDIR` for each file, and `openat2` on that machine.
- **Test.** [faults/use/image-with-link-to-whiteout-cannot-start.sh](../../faults/images/image-with-link-to-whiteout-cannot-start.sh).
