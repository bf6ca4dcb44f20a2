# A hard link made its source newer

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it showed.** After `ln source backup`, `make` built an output that came in the same import, and failed if the generator was not installed.

**Cause.** The first fix of [a repeated time](hard-link-repeats-a-time.md) put every linked file a nanosecond past the rest of its import.

**Fix.** A link moves its source only if the new name may have shown that time already. `ln -f` links to a temporary name and renames that, so the mount asks again after a rename.

**What is left.** One inode has one time. So the source still moves if it is linked to a path that had another file of its import, or once `retain` has dropped that version. A missed build would be worse than that needless one.

**Test.** `faults/mount/hard-link-makes-its-source-newer.sh` and `faults/mount/hard-links-keep-times-apart.sh`.
