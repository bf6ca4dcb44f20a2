#!/bin/bash
# All disks are lost, and the operator founds the cluster again with the same node files, and restores a backup, which `restore` accepts. A pull
# request on an earlier export must then merge as it would have, or be refused. The import exits 0, but omits the request's deletion and brings
# back a file that an agent had deleted. `export --git` refuses its own branch as well.
# Breaks: G9, G14, O2. (The manual says to give --bootstrap only once; refusing such a restore would be a right outcome.)
# Cause (read): a cluster's name is that of its authority (gateway/auth.go, Ping), and cli/gitbridge/exported.go, verify, accepts an origin only
#   if `e.cluster != v.caller.Cluster`. So the export counts as foreign, and firstExport silently passes on to an older base.
# Repeats: 3 of 3. CONTROL=1 restores into a cluster with new keys.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must git init project
echo 1 >project/file
commit project first
must by import project
land 'echo x > deleted-in-git; echo y > deleted-by-agent'
must by export --git project
must git -C project checkout -b request branchyard
must git -C project rm deleted-in-git
commit project second
land 'rm deleted-by-agent'
must by backup saved.tar.zst
must by down
if [ -z "${CONTROL:-}" ]; then
	rm -r "$T/cluster/data"
	timeout 5 "$BY" serve --config cluster/nodes/sequencer-1.json --data cluster/data/sequencer-1 --bootstrap 2>/dev/null
else
	rm -r "$T/cluster"
fi
up
by restore saved.tar.zst || exit 0

by import project --rev request || exit 0
[ "$(by ls)" = file ] || fail "the import exited 0, and the workspace has: $(by ls | xargs)"
