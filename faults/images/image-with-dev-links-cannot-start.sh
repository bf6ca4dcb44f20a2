#!/bin/bash
# An image links /dev/random to urandom. The sandbox's own /dev should cover that. Every run ends cannot_start.
# Breaks: docs/images.md, "The sandbox's own folders and /run stay the same".
# Cause: internal/worker/sandbox/confine, addRootfs, enters /dev since it is above the sandbox's own links. The image's link is then in the way.
# CONTROL=1 leaves /dev empty.
. "$(dirname "$0")/../lib/layers.sh"
. "$(dirname "$0")/../lib.sh"
up
shell_layer base.tar; mkdir -p top/dev
[ -n "${CONTROL:-}" ] || { ln -s urandom top/dev/random; ln -s /proc/self/fd top/dev/fd; }
tar -C top -cf top.tar .; pack_image image.tar '[]' base.tar top.tar
must by image add tools ./image.tar
by run --image tools -- /bin/sh -c 'test -c /dev/random' || fail "the image was accepted, and no run can use it"
