#!/usr/bin/env bash
# A removed node's key opens nothing. A machine with a gateway and a sequencer is cut off from the other nodes, and the operator removes the gateway.
# Clients that can still reach it accept it, and send it their tokens. With CASE=both the sequencer is removed too, which changes nothing.
# Breaks: X7, Z9 ("its file opens nothing"), and CHANGELOG.md, which lists "a removed gateway's still convinced clients" as corrected.
# Cause (read): internal/cluster/node/handshake.go, serveHandshake, signs by a list of removals of any age.
# Fix: sign only within a lease of having heard from a leader that has its majority. Without a leader, `status` then needs another way in, such as the folder's own list of removals.
# Repeats: 4 of 4, as root. CONTROL=1 leaves out the cut.
# Other cases: both
[ -n "${IN_NETNS:-}" ] || { unshare -n true || exit 2; IN_NETNS=1 exec unshare -n bash "$(realpath "$0")"; }
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
unset https_proxy HTTPS_PROXY http_proxy HTTP_PROXY
must ip link set lo up
for n in 1 2 3; do must ip address add 192.0.2.$n dev lo; done
must by init --shards 4 --sequencers 192.0.2.1,192.0.2.2:7412,192.0.2.3:7414 --stores 192.0.2.1 --gateways 192.0.2.1:7432,192.0.2.3 --workers 192.0.2.1
pids=()
trap 'kill -9 $(running "${pids[@]}"); wait 2>/dev/null; clean' EXIT
for node in sequencer-{1,2,3} store-1 gateway-{1,2}; do
	group=5001 flags=
	case $node in sequencer-3 | gateway-2) group=5003 ;; esac
	case $node in sequencer-*) flags=--bootstrap ;; esac
	setpriv --regid $group --clear-groups "$BY" serve --config cluster/nodes/$node.json --data data/$node $flags 2>$node.log & pids+=($!)
done
all_up() { [ "$(by status --json 2>/dev/null | jq '[.nodes[] | select(.state == "up")] | length')" = 6 ]; }
must within 60 all_up
trusted() { curl -s -m 5 -o /dev/null --cacert cluster/authority.pem https://192.0.2.3:7431/healthz; }
must trusted
[ -n "${CONTROL:-}" ] || must nft -f - <<END
table inet cut {
	chain out {
		type filter hook output priority 0;
		meta skgid 5001 ip daddr 192.0.2.3 drop
		meta skgid 5003 ip daddr != 192.0.2.3 drop
	}
}
END
must timeout 90 "$BY" node remove gateway-2
[ "${CASE:-}" != both ] || must timeout 90 "$BY" node remove sequencer-3
distrusted() { ! trusted; }
within 60 distrusted && exit 0
at 192.0.2.3:7431 status
fail "a minute after its removal, clients still accept gateway-2 and send it their tokens"
