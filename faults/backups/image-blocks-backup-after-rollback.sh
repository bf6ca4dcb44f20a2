#!/bin/bash
# When a sequencer comes back on an old disk, runs are refused, and the manual's way out is `backup` and `restore`. If the cluster has any
# image, `backup` fails too, with the advice to restore a backup. So the whole workspace cannot be saved when it most needs to be.
# Breaks: D7 ("runs and commits are refused, but backup works"), O1.
# Cause (read): cli/backup/images.go, describeImages and putImages, read through gateway/imagestore.go, imageValue, whose viewAt(ctx, nil)
#   asks for the head, which is refused while the log has gone back. Every other part of a backup names its version.
# Repeats: 3 of 3. CONTROL=1 leaves out the image.
. "$(dirname "$0")/../lib.sh"
. "$LIB/image.sh"
up
if [ -z "${CONTROL:-}" ]; then
	make_image tools.tar first
	must by image add tools tools.tar
fi
land 'echo 1 > a'
must by node stop sequencer-1
cp -a cluster/data/sequencer-1 old-disk
must by node start sequencer-1
land 'echo 2 > b'
must by cat b

must by node stop sequencer-1 --kill
rm -rf cluster/data/sequencer-1; mv old-disk cluster/data/sequencer-1
must by node start sequencer-1
for _ in $(seq 150); do by status 2>&1 | grep -q "log ends at" && break; sleep 0.2; done
by status 2>&1 | grep -q "log ends at" || exit 2

timeout 100 "$BY" backup saved.tar.zst || fail "the cluster cannot be backed up"
