#!/bin/bash
# A worker's disk loses power and is mounted again, while its machine stays up. An image that it had just unpacked must be whole.
# With `stopped`, the worker had stopped before the cut, so it need not unpack the image again.
# Breaks: docs/images.md, by which every byte is checked against the digest. CONTROL=1 syncs the disk before the cut.
# Other cases: stopped
. "$(dirname "$0")/../lib.sh"
. "$LIB/powercut.sh"
up; own_disk
PYTHONPATH=$LIB python3 -B - <<'PY' || exit 2
from mkimage import *
save("tools.tar", [tar(programs("/bin/sh")), tar([("rules", b"whole\n")])])
PY
must by image add tools ./tools.tar
marked() { compgen -G "$(dirname "$(find "$disk" -type d -path '*images/*/root' -prune)")/env*"; }
must by run --image tools -- /bin/sh -c :
await 60 marked
mark=$(marked)
if [ "${CASE:-}" = stopped ]; then
	must by node stop worker-1; cut_power
else
	sync "$mark" "$disk"/images* # the kernel writes files in any order
	cut_power "$(pid_of worker-1)"
fi
await 60 by node start worker-1
by run --image tools -- /bin/sh -c 'read -r line </rules; echo "$line" >seen' || fail "the image cannot be used any more"
[ "$(by cat seen)" = whole ] || fail "the image's file had lost its content"
[ "${CASE:-}" != stopped ] || [ -e "$mark" ] || fail "the image was unpacked again"
echo ok
