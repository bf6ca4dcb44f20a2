#!/bin/bash
# A snapshot has a new file, which a rival then has .gitignore ignore. A run from the snapshot refreshes and lands, without the file.
# It must do the same in a restored cluster, and in one that was restored from that.
# Breaks: docs/agents.md, "What commits"; docs/snapshots.md, on backups.
# CONTROL=1 goes on in the old cluster.
. "$(dirname "$0")/../lib.sh"
up
land 'echo "*.o" >.gitignore'
must by branch open --id held
must by branch exec held -- sh -c 'cat .gitignore; echo x >new; echo work >work' # the read keeps the branch from moving to the rival's rule
land 'echo new >>.gitignore'
snapshot=$(by branch snapshot held) || exit 2
must by branch close held
for n in 2 3; do
	[ -z "${CONTROL:-}" ] || break
	must by backup "saved$n.tar.zst"
	export BRANCHYARD_DIR=$T/cluster$n
	up
	must by restore "saved$n.tar.zst"
done
must by run --from "$snapshot" -- branchyard refresh
[ "$(by cat work)" = work ] || fail "the snapshot's work did not land"
! by cat new || fail "the ignored file landed"
echo ok
