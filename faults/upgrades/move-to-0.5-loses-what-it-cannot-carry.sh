#!/usr/bin/env bash
# An open branch on a new worker has what a worker of 0.5 cannot take, and its worker is told to stop.
#   (none)   It has started again, and set its earlier work aside. It must keep that, and may wait for a new worker.
#   redone   The same, but it has new work, so it must move.
#   old      A program has read an old file's bytes. It must move, and must not commit untold.
# Breaks, if it fails: docs/open-branches.md, `close` "keeps its changes"; docs/agents.md, "Nothing commits on an old file untold".
# Other cases: redone old
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_05:?set BY_05 to the binary of 0.5}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 3
land 'echo old >source'
for n in 1 2 3; do must by node stop worker-$n; done
must by node start worker-1
id=$(by branch open) || exit 2
in_branch() { must by branch exec "$id" -- sh -ec "$1" </dev/null; }
if [ "${CASE:-}" = old ]; then
	in_branch 'exec 3<source; touch work; (until [ -e /tmp/go ]; do sleep 0.01; done; cat <&3 >copy; touch /tmp/done) >/dev/null 2>&1 &'
	land 'echo new >source'
else
	in_branch 'echo "an hour of work" >work; mkdir notes; touch notes/a'
	land 'touch notes'
fi
by branch commit "$id" >said 2>&1
[ $? = 6 ] || { cat said; exit 2; }
case ${CASE:-} in
old) in_branch 'cat source; touch /tmp/go; until [ -e /tmp/done ]; do sleep 0.01; done; grep -q old copy' ;;
redone) in_branch 'echo "an hour of work" >work' ;;
esac
must "$OLD" node start worker-2
by node stop worker-1 >stopped 2>&1 &
stopping=$!
moved() { [ "$(worker_of "$id")" != worker-1 ]; }
if [ -z "${CASE:-}" ]; then
	tried() { moved || grep -rqs 'could not be moved yet.*set aside' "$BRANCHYARD_DIR" --include '*.log' --include log; }
	await 60 tried
	timeout -s KILL 2 "$BY" node stop worker-1 # a second order must not kill it
	must by node start worker-3
fi
within 60 moved || fail "the branch did not move"
wait $stopping
if [ "${CASE:-}" = old ]; then
	by branch exec "$id" -- cat source </dev/null >/dev/null 2>&1
	by branch commit "$id" >said 2>&1
	grep -q 'old bytes' said || { cat said; fail "nobody was told, and copy has: $(by cat copy)"; }
	in_branch 'cat source >copy'
	by branch commit "$id" || fail "the branch did not land"
else
	by branch close "$id"
	by diff "$id" | grep -q 'an hour of work' || fail "the branch's work is gone"
fi
