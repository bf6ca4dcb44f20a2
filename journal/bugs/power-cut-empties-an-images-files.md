# A power cut emptied an image's files

**How it showed.** A worker's disk lost power and was mounted again, while the machine stayed up. Runs in an image that it had just unpacked ended with "exec format error".

**Cause.** Nothing syncs an unpacked image, and it was trusted for the whole boot.

**Fix.** It is trusted for one mount of the disk, [as the caches are](../what-runs-share.md#a-power-cut).

**Test.** `faults/images/power-cut-empties-an-images-files.sh`.
