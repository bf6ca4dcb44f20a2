#!/bin/bash
# On SIGTERM a worker moves an open branch, or keeps it until it can. Instead the new worker takes the branch before it knows
# that it can run it. If it cannot, here because the branch's image has since been removed, the branch ends at once.
# Its changes are not kept, and the snapshot of the move cannot be used, so all of its work is gone.
# Breaks: N10, "moves branches, or keeps them until it can"; O4, a restart of one node at a time "fails no run".
# Cause (read): Open.Move in internal/worker/lifecycle/move.go gives the run up once the other worker is accepted, which is
# before restore and runCommand there. salvage in ending.go keeps nothing after cannot_start or a failed restore.
# Repeats: 3 of 3. CONTROL=1 leaves out the SIGTERM, and still removes the image.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
mkdir -p root/bin image
cp /bin/sh root/bin/
for library in $(ldd /bin/sh "$BY" 2>/dev/null | grep -o '/lib[^ :]*'); do cp --parents -L "$library" root; done
tar -C root -cf image/layer.tar .
architecture=amd64; [ "$(uname -m)" = x86_64 ] || architecture=arm64
printf '{"architecture": "%s", "os": "linux", "config": {}, "rootfs": {"type": "layers", "diff_ids": ["sha256:%s"]}}' \
	$architecture "$(sha256sum <image/layer.tar | cut -c-64)" >image/config.json
echo '[{"Config": "config.json", "RepoTags": ["base:1"], "Layers": ["layer.tar"]}]' >image/manifest.json
tar -C image -cf base.tar manifest.json config.json layer.tar
must by image add base-1 "$T/base.tar"

id=$(by branch open --image base-1) || exit 2
must inside "$id" 'echo "an hour of work" >result'
must by image remove base-1
must inside "$id" 'echo "and some more" >>result'
[ -n "${CONTROL:-}" ] || stop_worker_of "$id" 20 || echo "the branch has stayed"
timeout 60 "$BY" branch commit "$id" || by apply "$id"
by cat result | grep -q 'some more' || fail "an orderly stop of its worker ended the branch, and none of its work is kept"
