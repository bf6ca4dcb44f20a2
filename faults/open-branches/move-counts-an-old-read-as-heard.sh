#!/usr/bin/env bash
# After a conflict, a program reads the old bytes of the file through a descriptor that it had open, and writes from them.
# The next commit must say so, though the branch has moved meanwhile, and the caller has heard of the earlier conflict.
# Breaks, if it fails: docs/open-branches.md, a move loses only processes; docs/agents.md, nothing commits on old bytes untold.
# With CASE=still the branch does not move.
# Other cases: still
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo old >source'
id=$(by branch open) || exit 2
in_branch() { must by branch exec "$id" -- sh -ec "$1" </dev/null; }
in_branch 'exec 3<source; echo work >work; (until [ -e /tmp/go ]; do sleep 0.01; done; cat <&3 >copy; touch /tmp/done) >/dev/null 2>&1 &'
land 'echo new >source'
by branch commit "$id" >said 2>&1
[ $? = 6 ] || { cat said; exit 2; }
in_branch 'cat source; touch /tmp/go; until [ -e /tmp/done ]; do sleep 0.01; done; grep -q old copy'
[ "${CASE:-}" = still ] || must by node stop "$(worker_of "$id")"
in_branch 'cat source'
by branch commit "$id" >said 2>&1
grep -q 'old bytes' said || { cat said; fail "nobody was told, and copy has: $(by cat copy)"; }
