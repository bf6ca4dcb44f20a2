#!/usr/bin/env bash
# A lone sequencer comes back with an old copy of its disk, and its store has later commits. Nothing may be acknowledged that cannot be read,
# nobody reads the old head unless they name it, a backup still works, and so does the cluster once the right disk is back. CONTROL=1: the disk is the newest.
# With CASE=founded it is a sequencer of three stores that is founded again, on an empty disk.
# Other cases: founded
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
disk=$BRANCHYARD_DIR/data/sequencer-1
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
must by tenant set red; red=$(by tenant token red) || exit 2
land 'echo 1 >f'
must by node stop sequencer-1; cp -a "$disk" old; must by node start sequencer-1
for n in 2 3 4; do land "echo $n >f"; done
must by verify
must by node stop sequencer-1; cp -a "$disk" newest
if [ -n "${CONTROL:-}" ]; then must by node start sequencer-1
elif [ -z "${CASE:-}" ]; then rm -r "$disk"; mv old "$disk"; must by node start sequencer-1
else
	must by down; rm -r "$disk"
	"$BY" serve --config "$BRANCHYARD_DIR/nodes/sequencer-1.json" --data "$disk" --bootstrap 2>founder.log & MOCK=$!
	for name in store-1 store-2 store-3 gateway-1 worker-1; do timeout 3 "$BY" node start $name; done
fi
last=4
if timeout 60 "$BY" run -- sh -c 'echo new >f' 2>run.log; then
	last=new; [ "$(by cat f)" = new ] || fail "a commit was acknowledged, and the file has $(by cat f)"
else
	grep -q 'log ends at version' run.log || fail "the run failed, and did not say why: $(cat run.log)"
	[ -n "${CASE:-}" ] || by backup saved || fail "what is left cannot be saved"
fi
seen=$(BRANCHYARD_TOKEN=$red timeout 5 "$BY" cat f) && [ "$seen" != $last ] && fail "a tenant read $seen"
seen=$(timeout 5 "$BY" cat f) && [ "$seen" != $last ] && fail "the operator read $seen"
[ -z "$MOCK" ] || { kill "$MOCK"; wait "$MOCK"; MOCK=; }
must by down
[ $last = new ] || { rm -r "$disk"; mv newest "$disk"; }
up=$(by up 2>&1) || fail "it does not start again: $up"
[ "$(by cat f)" = $last ] || fail "with the right disk the file has $(by cat f)"
land 'echo 5 >f'; by verify || fail "the cluster is damaged"
