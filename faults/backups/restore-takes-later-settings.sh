#!/usr/bin/env bash
# `restore --from --at` gives the settings of that version, though the archiver was down when they changed, and pruning keeps it.
# It also takes an empty cluster that is partly down.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
. "$LIB/image.sh"
up
start_archiver; archived; kill_archiver
make_image good.tar good; must by image add tools good.tar
must by tenant set red --write-prefix red --required-check false
land 'echo good >file'; good=$(head_version)
settings() { by tenant list --json | jq '.tenants[] | {name, write_prefixes, required_check}'; by image list --json; by status --json | jq .keep_versions; }
settings >before
land 'echo bad >file'
make_image bad.tar bad; must by image add tools bad.tar
must by tenant set red --write-prefix other --required-check true; must by tenant set intruder; must by retain 1000
start_archiver; archived
lose_everything
must by archive "$URL" --prune "$good"
up; must by node stop gateway-1 # as a restore leaves it that was killed while it stopped the cluster
must by restore --from "$URL" --at "$good"
settings >after; diff before after || fail "the settings are not those of version $good"
[ "$(by run --image tools -- sh -c 'read -r note </note; echo $note' 2>/dev/null)" = good ] || fail "the image is not that of version $good"
