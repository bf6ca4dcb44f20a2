#!/usr/bin/env bash
# A cluster's disks are lost, and its folder is not. After `restore --from` there, a worker that was removed stays out.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
up; land 'echo 1 >f'
must by node add worker; cp cluster/nodes/worker-2.json removed.json
must by node remove worker-2
start_archiver; archived; kill_archiver; must by down
chmod -R u+w cluster/data; rm -rf cluster/data
must by restore --from "$URL"
land 'cp f g'
"$BY" serve --config removed.json --data "$T/removed" >removed.log 2>&1 & REMOVED=$!
trap 'kill $(running $REMOVED) 2>/dev/null; wait; clean' EXIT
await 60 grep -q 'was removed from the cluster' removed.log
