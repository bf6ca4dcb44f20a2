#!/bin/bash
# A sound archive that comes through a pipe, as from `<(docker save ...)`, or that was unpacked to a folder, is refused for having no manifest.json. It has one.
# Right: add it, or name the real cause.
# Breaks: docs/images.md, "an archive from `docker save`"; a refusal names its cause.
# Cause (read): internal/cli/ociimage/open.go: openArchive opens its source several times, and openLayout looks only for index.json.
# Repeats: 3 of 3. CONTROL=1 gives the archive as a file.
. "$(dirname "$0")/../lib/layers.sh"
. "$(dirname "$0")/../lib.sh"
up
shell_layer base.tar; pack_image image.tar '[]' base.tar; mkdir unpacked; tar -C unpacked -xf image.tar
if [ -n "${CONTROL:-}" ]; then by image add a ./image.tar; else by image add a <(cat image.tar); by image add b ./unpacked; fi >said 2>&1
! grep -E 'manifest.json not found|no index.json or manifest.json' said || fail "it says that the manifest is missing"
