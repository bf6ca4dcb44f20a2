#!/bin/bash
# `node remove` of a worker waited for its idle open branch until that reached its time limit. The branch should move, as it does
# when the worker is told to stop, and a command that is running should first be left to finish.
# Breaks: docs/operations.md, "retire a node".
# Cause: worker/move.go heard only of SIGTERM.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
id=$(by branch open) || exit 2
worker=$(by runs --json | jq -r '.. | .worker? // empty' | head -1)
exec {output}< <(exec "$BY" branch exec "$id" -- sh -c 'echo begun; sleep 12; echo kept >file')
must read -r -t 100 -u "$output" _
timeout 60 "$BY" node remove "$worker" || fail "node remove did not end"
must by branch commit "$id"
[ "$(by cat file)" = kept ] || fail "the command was cut short"
