#!/bin/bash
# Runs that do not fit a worker's memory wait. Instead, of eight queued runs from one snapshot with 100 MB of kept files,
# several abort at once on a worker of 2 GB, with the reason `limit`, before their agents have started.
# Breaks: R16, "Runs not fitting a worker's memory wait"; docs/limits.md, a call that needs memory "may wait 30 s".
# Cause (read): fetchSnapshot and restore in internal/worker/lifecycle/restore.go borrow without waiting, and each run holds
# its archive for as long as it lives.
# Repeats: 3 of 3. It needs cgroup v1, as faults/capped does. CONTROL=1 leaves out --keep.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up
id=$(by branch open) || exit 2
must inside "$id" 'mkdir ~/base; for i in $(seq 100); do head -c 1000000 /dev/zero >~/base/$i; done'
keep=(--keep /home/agent); [ -z "${CONTROL:-}" ] || keep=()
snapshot=$(by branch snapshot "$id" "${keep[@]}") || exit 2
must by branch close "$id"
join_worker 2
large=$(pid_of worker-1); kill -TERM "$large"; await 30 is_gone "$large"
for i in $(seq 8); do must by run --queue --dry-run --id try-$i --from "$snapshot" -- sleep 10; done
failed=0
for i in $(seq 8); do
	timeout 100 "$BY" receipt try-$i --wait --json >receipt
	[ "$(jq -r .reason receipt)" = dry_run ] || { jq -r .detail receipt; failed=$((failed + 1)); }
done
[ $failed = 0 ] || fail "$failed of 8 runs were aborted in place of waiting their turn"
