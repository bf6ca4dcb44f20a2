#!/usr/bin/env bash
# For a cluster that `init` made, `restore --from` writes the nodes' data. More stores than replicas start from one copy.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
up
start_archiver; archived
land 'mkdir a b c; echo 1 | tee a/x b/y c/z'
kill "$ARCHIVER"; wait "$ARCHIVER" || fail "the archiver did not stop in order"
ARCHIVER=''; must by down

host=127.$((RANDOM % 100 + 150)).$((RANDOM % 250)) nodes=()
trap 'kill -9 $(running "${nodes[@]}") 2>/dev/null; wait 2>/dev/null; clean' EXIT
init() { must by init --sequencers "$host.1,$host.2,$host.3" --stores "$host.1,$host.2,$host.3,$host.4" --gateways "$host.1" --workers "$host.1" --no-cgroups "$@"; }
export BRANCHYARD_DIR=$T/wrong; init
by restore --from "$URL" 2>&1 | grep -q -- '--shards 12' || fail "another number of shards was not refused"
export BRANCHYARD_DIR=$T/machines; init --shards 12
must by restore --from "$URL"
cp -r machines/data/sequencer-* .
for n in 1 2 3 4; do cp -r machines/data/every-store "store-$n"; done
for name in sequencer-{1,2,3} store-{1,2,3,4} gateway-1 worker-1; do
	"$BY" serve --config "machines/nodes/$name.json" --data "$name" 2>"$name.log" & nodes+=($!)
done
within 120 by counter add n 1 || fail "it does not serve: $(tail -3 ./*-1.log)"
[ "$(by cat c/z)" = 1 ] || fail "an archiver that was stopped in order left out the last commit"
by verify || fail "the replicas differ"
