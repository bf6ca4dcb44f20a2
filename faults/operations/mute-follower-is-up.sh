#!/bin/bash
# A follower's calls no longer reach the leader, which still reaches it. It acknowledges nothing, so the cluster has no margin left,
# yet it stays `up` with /healthz at 200. An operator who then stops the other follower, with every node `up`, stops all commits.
# Breaks: Z6 (a node without progress for 10 to 15 s is `stalled` in `status` and /healthz).
# Cause (read): sequencer/serve.go report is ready whenever a leader is heard, and its heartbeats take the detour through the other follower.
# sequencer/ledger/health.go has no evidence of a voter's progress.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 cuts the link in both directions.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
first=$(leader); mapfile -t followers < <(printf 'sequencer-%s\n' 1 2 3 | grep -vx "$first")
block "${followers[0]}" "$first"
[ -z "${CONTROL:-}" ] || block "$first" "${followers[0]}"
noticed() { by counter add n 1 >/dev/null 2>&1; ! count_up 6; }
eventually 40 noticed && sleep 5 && noticed && { by status | grep sequencer; echo ok; exit 0; }
by status | grep sequencer
term "${followers[1]}"
timeout 20 "$BY" counter add n 1 || fail "every node was up for 40 s, yet stopping one follower of three stopped commits"
echo ok
