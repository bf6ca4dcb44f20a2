#!/bin/bash
# A cluster with init's own choice of sequencers is given three zones as the manual says. That puts three of five sequencers in one zone,
# which `init` would refuse. `node zone` should refuse or warn. It says nothing, and the loss of that zone stops every commit.
# Breaks: Z2 ("After a zone's loss commits continue", "`node zone` plus restarts adds zones"), Z3's purpose, and promise 1 for one zone's loss.
# Cause (read): cli/operate/zone.go setZone never calls identity.CheckPlace. Nor does `node add store` look at the sequencers
# when it brings the third zone (cluster/identity/zones.go CheckPlace), nor `node remove`.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 deals the machines out to the zones in turn.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

# Nodes of a role share a default port, so the sequencers are listed here, on the hosts that init chooses.
stores=10.9.0.1:7200,10.9.0.2:7210,10.9.0.3:7220,10.9.0.4:7230,10.9.0.5:7240,10.9.0.6:7250
others=(--shards 12 --stores "$stores" --gateways 10.9.0.6:7300 --workers 10.9.0.6:7400)
must env BRANCHYARD_DIR="$T/trial" "$BY" init "${others[@]}"
found "${others[@]}" --sequencers "$(jq -r '[.members[] | select(.role == "sequencer") | (.address | split(":")[0]) + ":71" + .name[-1:] + "0"] | join(",")' trial/cluster.json)"
zones=("east:1,2,3" "west:4,5" north:6); [ -z "${CONTROL:-}" ] || zones=("east:1,4" "west:2,5" "north:3,6")
for zone in "${zones[@]}"; do
	by node zone "${zone%:*}" $(tr , '\n' <<<"${zone#*:}" | sed 's/^/store-/') >zone.log 2>&1 || { cat zone.log; echo ok; exit 0; }
	! grep -i majority zone.log || { echo ok; exit 0; }
done
for name in $(jq -r '.members[].name' "$BRANCHYARD_DIR/cluster.json"); do
	term "$name"; serve "$name"
	zoned() { [ -n "$(field "$name" 'zone // empty')" ] && is "$name" up; }
	must eventually 60 zoned
done
crash $(jq -r '.members[] | select(.zone == "east") | .name' "$BRANCHYARD_DIR/cluster.json")
led() { [ -n "$(leader 2>/dev/null)" ]; }
eventually 30 led || fail "one zone of three was lost, and the cluster has no leader; nothing had warned of that"
echo ok
