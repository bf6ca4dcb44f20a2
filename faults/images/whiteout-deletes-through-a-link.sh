#!/usr/bin/env bash
# A layer replaces the folder /opt/old with a link to /opt/new, and also has a whiteout for the file that the folder held, as kaniko 1.9 wrote.
# A whiteout hides only what lower layers have at its own path, so /opt/new/tool should stay. The worker deletes it, in silence.
# With CASE=opaque a folder replaces a link, and its opaque whiteout comes first. The link's target is then emptied.
# Breaks: W15, W16; the OCI layer specification, under which whiteouts apply before a layer's other entries, wherever they stand.
# Cause: internal/worker/images, removeLower and removeLowerIn (read): they follow links on the way to the whiteout's folder, even one
#   that this layer has made or is about to replace. `added` holds unresolved names, so even the layer's own files can be deleted so.
# Repeats: 3 of 3, in each case. CONTROL=1 leaves out the whiteout.
# Other cases: opaque
. "$(dirname "$0")/../lib.sh"
up
PYTHONPATH=$LIB python3 -B - <<'PY' || exit 2
import os
from tarfile import DIRTYPE, SYMTYPE
from mkimage import *
link, tool = ("opt/old", SYMTYPE, "new"), ("opt/new/tool", b"2")
lower, upper = [("opt/old/tool", b"1"), tool], [link, ("opt/old/.wh.tool", b"")]
if os.environ.get("CASE") == "opaque":
    lower, upper = [tool, link], [("opt/old/.wh..wh..opq", b""), ("opt/old", DIRTYPE, "")]
if os.environ.get("CONTROL"):
    upper = [entry for entry in upper if ".wh." not in entry[0]]
save("tools.tar", [tar(programs("/bin/sh") + lower), tar(upper)])
PY
must by image add tools ./tools.tar
must by run --image tools -- sh -c 'test -d /opt/new'
by run --image tools -- sh -c 'test -f /opt/new/tool' || fail "/opt/new/tool is missing from the image"
