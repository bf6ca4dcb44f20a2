#!/bin/bash
# In an image whose /home is a link to var/home, tools under /home/NAME should be there, as they are when /home is a folder. The link is silently left out.
# Breaks: docs/images.md, "The image replaces the machine's system folders", and its list of differences.
# Cause (read): internal/worker/sandbox/confine, addRootfs, skips a name on the way to one of the sandbox's own unless it is a folder. So does a linked /var.
# Repeats: 3 of 3. CONTROL=1 makes /home a folder.
. "$(dirname "$0")/../lib/layers.sh"
. "$(dirname "$0")/../lib.sh"
up
shell_layer base.tar; mkdir -p top/var/home
[ -n "${CONTROL:-}" ] || ln -s var/home top/home
mkdir -p top/home/tools; echo 1 >top/home/tools/version
tar -C top -cf top.tar .; pack_image image.tar '[]' base.tar top.tar
must by image add tools ./image.tar
by run --image tools -- /bin/sh -c 'test -s /home/tools/version' || fail "the image's /home/tools is missing"
