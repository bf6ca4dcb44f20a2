#!/usr/bin/env bash
# Only a minority may stall. On the default cluster, one sequencer dies and another restarts with its disk intact: two of three are up, and nothing commits.
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
must by up
land 'echo 1 > f'
count=$(by status --json | jq '[.nodes[] | select(.role == "sequencer")] | length')
must by node stop sequencer-"$count"
[ -n "${CONTROL:-}" ] || { must by node stop sequencer-1; timeout 20 "$BY" node start sequencer-1 >/dev/null 2>&1; }
timeout 40 "$BY" run -- sh -c 'echo 2 > f' >/dev/null 2>&1 || fail "$((count - 1)) of $count sequencers are up, and nothing commits"
