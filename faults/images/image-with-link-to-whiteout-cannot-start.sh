#!/bin/bash
# Some builders store a layer's empty files as hard links to the first, which may be a whiteout. `image add` accepts such an image, and then every run ends cannot_start.
# Right: the link is an empty file, or at least `image add` says that no worker can unpack it.
# Breaks: docs/images.md, "An OCI image gives a tenant or a run its own tools".
# Cause (read): internal/worker/images/tree.go, apply, never makes the whiteout, so putHardLink finds no target. ociimage.Store checks no link.
# Repeats: 3 of 3. CONTROL=1 stores the empty file by itself.
. "$(dirname "$0")/../lib/layers.sh"
. "$(dirname "$0")/../lib.sh"
up
shell_layer base.tar; mkdir top; : >top/.wh.old
if [ -n "${CONTROL:-}" ]; then : >top/empty; else ln top/.wh.old top/empty; fi
tar -C top -cf top.tar .wh.old empty; pack_image image.tar '[]' base.tar top.tar
by image add tools ./image.tar || exit 0
by run --image tools -- /bin/sh -c 'test -f /empty' || fail "the image was accepted, and no run can use it"
