# A power cut emptied an image's files

**How it showed.** A worker's disk lost power and was mounted again, while the machine stayed up. Runs in an image that it had just unpacked ended with "exec format error".

**Cause.** Nothing syncs an unpacked image, and it was trusted for the whole boot.

**Fix.** It is trusted [as the caches are](../what-runs-share.md#a-power-cut). The first fix trusted it for one mount alone, but a container has new mounts after each restart.

**Test.** `faults/images/power-cut-empties-an-images-files.sh`.
