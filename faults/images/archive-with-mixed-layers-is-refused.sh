#!/bin/bash
# An archive whose first layer is plain and whose second is in gzip is a sound image. `image add` refuses it with "layer 2: unexpected EOF". The other order works.
# Breaks: docs/images.md, "The source is a registry, an archive from `docker save`, or ...".
# Cause (read in part): internal/cli/ociimage/store.go, storeLayer, trusts layer.Uncompressed, and the library seems to judge all layers by the first.
# Repeats: 3 of 3. CONTROL=1 leaves the second layer plain.
. "$(dirname "$0")/../lib/layers.sh"
. "$(dirname "$0")/../lib.sh"
up
shell_layer base.tar; echo hello >note; tar -cf top.tar note; top=top.tar
[ -n "${CONTROL:-}" ] || { gzip top.tar; top=top.tar.gz; }
pack_image image.tar '[]' base.tar $top
by image add tools ./image.tar || fail "a sound image is refused"
by run --image tools -- /bin/sh -c 'test -s /note' || fail "the second layer is missing"
