#!/bin/bash
# A lower layer links /opt/current to /opt/v1. The next, which has no entry for that folder, adds current/new and deletes current/old.
# /opt/current/old should be gone, as it is in by-0.4. The addition now goes through the link, and the whiteout is dropped in silence.
# With CASE=renamed a layer hard-links a lower file to a new name and then deletes the old one. by-0.4 runs that, and it is now refused.
# Breaks: W15, W16. A regression of 3fcd80a4.
# Cause: internal/worker/images/tree.go, hide (read), follows no link, even one that this layer leaves alone, and comes before hard links.
# Repeats: 3 of 3, in each case. CONTROL=1 names /opt/v1, and uses no hard link.
# Other cases: renamed
. "$(dirname "$0")/../lib.sh"
up
PYTHONPATH=$LIB python3 -B - <<'END' || exit 2
import os
from tarfile import LNKTYPE, SYMTYPE
from mkimage import programs, save, tar
upper = [("opt/current/new", b"1"), ("opt/current/.wh.old", b"")]
if os.environ.get("CONTROL"):
    upper = [("opt/v1/new", b"1"), ("opt/v1/.wh.old", b"")]
elif os.environ.get("CASE") == "renamed":
    upper = [("opt/v1/new", LNKTYPE, "opt/v1/old"), ("opt/v1/.wh.old", b"")]
save("tools.tar", [tar(programs("/bin/sh") + [("opt/v1/old", b"1"), ("opt/current", SYMTYPE, "v1")]), tar(upper)])
END
by image add tools ./tools.tar || fail "the image is refused"
must by run --image tools -- sh -c 'echo /opt/current/* > seen'
[ "$(by cat seen)" = /opt/current/new ] || fail "the image has $(by cat seen)"
echo ok
