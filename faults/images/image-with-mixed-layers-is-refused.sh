#!/usr/bin/env bash
# An archive from `docker save` has an uncompressed first layer, and a compressed one on top. Docker's containerd store saves each layer
# as it holds it, so the two can differ. `image add` should take it. It fails with "unexpected EOF" or "invalid tar header".
# Breaks: W15; docs/images.md, "an archive from `docker save`".
# Cause: internal/cli/ociimage, storeLayer (read, with go-containerregistry's tarball.Image). The library looks only at the first layer to
#   tell whether all are compressed, so Uncompressed returns the second one's gzip bytes.
# Repeats: 3 of 3. CONTROL=1 compresses both layers.
. "$(dirname "$0")/../lib.sh"
up
PYTHONPATH=$LIB python3 -B - <<'PY' || exit 2
import os
from mkimage import *
save("tools.tar", [tar(programs("/bin/sh")), tar([("opt/tool", b"1")])], zipped=[0, 1] if os.environ.get("CONTROL") else [1])
PY
by image add tools ./tools.tar || fail "a valid archive was refused"
by run --image tools -- sh -c 'test -f /opt/tool' || fail "the image lacks its second layer"
