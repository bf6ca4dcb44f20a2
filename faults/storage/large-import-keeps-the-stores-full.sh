#!/bin/bash
# An import is larger than the store has room for.
# Should happen: it is aborted after 40 s, as such a run is.
# The fault: it waited until it was killed. Meanwhile its parts kept the disk full, and every tenant's runs were refused with `disk`.
# Breaks: O10, and that only a tenant over its quota or share is refused.
# Cause: gateway/importpart.go staged each part by itself, so no request counted the bytes of the earlier parts.
# CONTROL=1 imports what fits. Needs root, to mount a tmpfs.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
trap 'stop_all; umount -l "$T"/data/store-1; clean' EXIT
mkdir -p data/store-1 src; must mount -t tmpfs -o size=200m,mode=700 none data/store-1
found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
size=250M; [ -z "${CONTROL:-}" ] || size=20M
head -c $size /dev/urandom | split -b 100k -a 4 - src/
"$BY" import --id big src & client=$!
ended() { [ -z "$(running "$client")" ]; }
eventually 60 ended || { timeout 20 "$BY" run --no-queue -- true; fail "the import has not ended after a minute"; }
[ -n "${CONTROL:-}" ] || by receipt big --json | jq -e '.reason == "limit"' >/dev/null || fail "it ended otherwise: $(by receipt big)"
eventually 90 timeout 20 "$BY" run --no-queue -- sh -c 'seq 100000 > notes' 2>refusals || fail "the import has ended, and still: $(tail -1 refusals)"
echo ok
