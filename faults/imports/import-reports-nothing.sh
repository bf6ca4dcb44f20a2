#!/bin/bash
# The reply to an import is lost, and the client asks again. It should report what the import did, or leave the counts out.
# It prints "imported 0 files (0 bytes) ...; 0 deleted", and --json has written 0 and deleted 0, for a commit that wrote 2 files and deleted 3.
# CONTROL=1: no reply is lost.
. "$(dirname "$0")/../lib.sh"
up
land 'touch x y z'
mkdir in; echo 1 >in/a; echo 2 >in/b
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
mark=committed; [ "${CONTROL:-}" ] && mark=nothing-says-this
python3 "$LIB/dropreply.py" "$gateway" $mark >proxy.log & MOCK=$!
for _ in $(seq 50); do [ -s proxy.log ] && break; sleep 0.1; done
BRANCHYARD_ADDR=$(head -1 proxy.log) BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") "$BY" import in --overwrite --delete --json >answer || exit 2
jq -c '{version, written, deleted, bytes}' answer; by diff --version "$(jq .version answer)" --names
jq -e '(.written // 2) == 2 and (.deleted // 3) == 3' answer >/dev/null || fail "the import's report is untrue"
