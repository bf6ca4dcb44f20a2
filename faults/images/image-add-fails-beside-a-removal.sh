#!/bin/bash
# Adding an image must not depend on what happens to another name. If an image that shares a layer with it is removed or replaced
# during the upload, `image add` fails at its very end with "the cluster has no image part/HASH". Three loops that added and removed
# small images under names of their own met it 8 times in 573.
# Breaks: docs/images.md, "The stores keep each layer once, however many images have it".
# CONTROL=1 removes the other image afterwards. The command is paused only to stand for a long upload.
. "$(dirname "$0")/../lib.sh"
echo base >base; head -c 60000000 /dev/urandom >tool
tar -cf base.tar base; tar -cf tool.tar tool
# save ARCHIVE LAYER...
save() {
	local archive=$1; shift
	sha256sum "$@" | jq -Rn '{os: "linux", config: {}, rootfs: {type: "layers", diff_ids: [inputs | "sha256:" + .[:64]]}}' >config.json
	jq -n '[{Config: "config.json", RepoTags: ["tools:1"], Layers: $ARGS.positional}]' --args "$@" >manifest.json
	tar -cf "$archive" manifest.json config.json "$@"
}
save old.tar base.tar
save new.tar base.tar tool.tar
up
must by image add old old.tar
head_version() { by status --json | jq -r .head; }
before=$(head_version)
"$BY" image add new new.tar >add.log 2>&1 & add=$!
for _ in $(seq 2000); do # until a part of the second layer is stored
	kill -STOP $add
	[ "$(head_version)" = "$before" ] || break
	kill -CONT $add
	sleep 0.01
done
[ -n "${CONTROL:-}" ] || by image remove old
kill -CONT $add
wait $add || fail "$(cat add.log)"
must by image list
echo ok
