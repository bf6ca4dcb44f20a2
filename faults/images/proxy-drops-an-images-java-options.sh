#!/usr/bin/env bash
# An image sets JAVA_TOOL_OPTIONS, as for a time zone, an encoding or a trust store. Its runs should get those options. Once the tenant
# has any allowed host, they are silently gone, so Java runs with other settings than the image was built for.
# Breaks: W16; docs/images.md, "The image's variables apply", but for seven that it lists.
# Cause: internal/worker/sandbox/environment.go, environment (read): proxyEnvironment comes after the image's variables, and replaces
#   the whole list of options where it should add to it, as imageEnvironment does for PATH.
# Repeats: 3 of 3. CONTROL=1 allows no host.
. "$(dirname "$0")/../lib.sh"
up
PYTHONPATH=$LIB python3 -B - <<'PY' || exit 2
from mkimage import *
save("tools.tar", [tar(programs("/bin/sh"))], env=["JAVA_TOOL_OPTIONS=-Duser.timezone=Asia/Tokyo"])
PY
must by image add tools ./tools.tar
[ -n "${CONTROL:-}" ] || must by tenant set default --allow-host model.invalid # nothing connects to it
must by run --image tools -- sh -c 'echo "$JAVA_TOOL_OPTIONS" > options'
by cat options | grep -q Asia/Tokyo || fail "the image's options are gone: $(by cat options)"
