#!/bin/bash
# A refresh drops a branch's rename of a file. After a snapshot, a rival puts a folder in that file's place. The snapshot no longer
# changes that path, so a dry run from it can be applied. In a restored cluster, the apply ends `conflict`.
# Breaks: docs/agents.md, "Explore, then apply"; docs/snapshots.md, on backups.
# CONTROL=1 goes on in the old cluster.
. "$(dirname "$0")/../lib.sh"
up
land 'echo a >a; echo b >b'
must by branch open --id held
must by branch exec held -- sh -c 'mv a b; echo work >work'
land 'echo more >>a'
by branch refresh held
snapshot=$(by branch snapshot held) || exit 2
must by branch close held
land 'rm a; mkdir a; echo z >a/z'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
by run --dry-run --id try --from "$snapshot" -- true
by apply try || fail "the snapshot's work cannot be applied"
echo ok
