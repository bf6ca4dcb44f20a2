#!/usr/bin/env bash
# An open branch's commit says `restarted`, and the branch then moves. When it is closed, it must still keep its earlier work.
# Breaks, if it fails: docs/open-branches.md, `close` "keeps its changes for `diff` and `apply`", and a move loses only processes and what it names.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo first >parser'
id=$(by branch open) || exit 2
must by branch exec "$id" -- sh -ec 'echo "an hour of work" >>parser; mkdir notes; echo mine >notes/a' </dev/null
land 'echo rival >notes'
by branch commit "$id" --json >answer
[ "$(jq .restarted answer)" = true ] || { cat answer; echo "SETUP FAILED: the branch did not start again"; exit 2; }
first=$(worker_of "$id")
must by node stop "$first"
now=$(worker_of "$id")
[ -n "$now" ] && [ "$now" != "$first" ] || { echo "SETUP FAILED: the branch did not move"; exit 2; }
by branch close "$id"
by diff "$id" >kept
grep -q 'an hour of work' kept || fail "the work that the branch had set aside is gone"
