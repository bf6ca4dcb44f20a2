#!/bin/bash
# A restored cluster must bound its storage as the saved one did: by `retain`, and by what a tenant has used of --max-bytes.
# Breaks: docs/operations.md, "Backups"; docs/tenants.md, "It counts all that a tenant's commits have added".
# CONTROL=1 goes on in the old cluster.
# Other cases: bytes
. "$(dirname "$0")/../lib.sh"
up
must by retain 1000
must by tenant set red --max-bytes 100000
must by run --tenant red -- sh -c 'head -c 200000 /dev/urandom >large'
must by backup saved.tar.zst
if [ -z "${CONTROL:-}" ]; then
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
if [ "${CASE:-}" = bytes ]; then
	used=$(by status --json | jq -r '.tenants[] | select(.name == "red") | .bytes // 0')
	[ "$used" -ge 200000 ] || fail "red, whose file has 200000 bytes, has used $used"
else
	kept=$(by status --json | jq -r '.keep_versions // "all"')
	[ "$kept" = 1000 ] || fail "the cluster retains $kept versions, not 1000"
fi
echo ok
