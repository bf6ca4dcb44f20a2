#!/bin/bash
# A backup is of one version, and is taken while the cluster serves. If an image's name is given a new image meanwhile, as a nightly build
# does, the backup copies every file and then fails with "the cluster has no image part/...", though no history has been collected.
# Breaks: O1 (one consistent snapshot of the workspace and images).
# Cause (read): cli/backup/images.go lists the images first and fetches their parts last. gateway/imagestore.go, imageValue, reads at the
#   head and not at the backup's version, and sweepImages has deleted the old parts there.
# Repeats: 3 of 3. CONTROL=1 leaves out the second `image add`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/image.sh"
. "$LIB/slow-backup.sh"
up
make_image monday.tar monday; make_image tuesday.tar tuesday
must by image add tools monday.tar
fill

begin_backup
[ -n "${CONTROL:-}" ] || must by image add tools tuesday.tar
end_backup || fail "the backup failed because an image was replaced while it ran"
