#!/usr/bin/env bash
# An archive from `docker save` has an image for two architectures, and was saved on a machine of the other one. `image add --platform`
# should take the workers' image from it. It exits 0 having stored the other, in place of the tenant's working image, and every run of
# the tenant then ends `cannot_start`. An image that has only the wrong architecture is not refused either (CASE=single).
# Breaks: W15; docs/images.md, "If the workers have another architecture than your machine, give `--platform`".
# Cause: internal/cli/ociimage, openArchive (read, with containerd's exporter). It prefers manifest.json, which names only the saving
#   machine's image, to the index.json beside it. And Store never compares the configuration's architecture with the one asked for.
# Repeats: 3 of 3, in each case. CONTROL=1 has the archive saved on a machine like the workers.
# Other cases: single
. "$(dirname "$0")/../lib.sh"
up
PYTHONPATH=$LIB python3 -B - >own <<'PY' || exit 2
import os
from mkimage import *
own = architecture()
order = ["arm64" if own == "amd64" else "amd64", own]
if os.environ.get("CONTROL"):
    order.reverse()
layer = tar(programs("/bin/sh"))
save("old.tar", [layer])
save("new.tar", [layer], env=["NEW=1"], zipped=[0], architectures=order[:1] if os.environ.get("CASE") == "single" else order)
print(own)
PY
must by image add tools ./old.tar
must by tenant set default --image tools
land 'echo 1 > f'
by image add tools ./new.tar --platform "linux/$(cat own)" || [ "${CASE:-}" = single ] || fail "the archive has the workers' image, and was refused"
by run -- sh -c 'echo 2 > f' || fail "image add succeeded, and the tenant can run nothing"
