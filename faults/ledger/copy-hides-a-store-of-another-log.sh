#!/usr/bin/env bash
# A sequencer and two stores are put back on old disks, and make many commits. Then the third store returns, with a commit
# that their log lacks. It must be noticed, or forget that commit. Instead every node is `up`, commits go on, and that store
# serves a file which the history never had.
# Breaks: D7 (a store that has applied what the log lacks stops commits), and that replicas agree.
# Cause (read): a shard that is far behind merges in a peer's rows (store/follow.go, copyFarBehind and fail) before it sees a
#   batch, and store/replica/copy.go, Add, takes the peer's stamp without asking whether the peer's log had the shard's own.
# Repeats: 3 of 3. CONTROL=1 makes few commits, so that it follows the log and is noticed.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
data=$BRANCHYARD_DIR/data
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
land 'echo 1 > f'
must by verify
must by down; mkdir old; cp -a "$data"/{sequencer-1,store-2,store-3} old; must by up
land 'echo ghost > f'
must by verify
must by down
rm -r "$data"/{sequencer-1,store-2,store-3}; mv old/* "$data"
for node in sequencer-1 store-2 store-3 gateway-1 worker-1; do must by node start $node; done
commits=700
[ -z "${CONTROL:-}" ] || commits=30
# One connection makes them all, since starting a client for each takes minutes on a busy machine.
must python3 - "$(by status --json | jq -r '.nodes[] | select(.name == "gateway-1").http_address')" $commits <<'END'
import http.client, json, os, sys, time
with open(os.environ["BRANCHYARD_DIR"] + "/admin.token") as file:
    headers = {"Authorization": "Bearer " + file.read().strip(), "Content-Type": "application/json"}
link = http.client.HTTPConnection(sys.argv[1], timeout=100)
for n in range(int(sys.argv[2])):
    spec = {"id": f"put{n}", "effects": [{"kind": "KIND_CONTEXT_PUT", "key": f"key{n}", "value": "dg=="}]}
    for _ in range(10):
        link.request("POST", "/branchyard.v1.Branchyard/Run", json.dumps({"spec": spec}), headers)
        answer = json.load(link.getresponse())
        if answer.get("code") != "unavailable":
            break
        time.sleep(1)
    assert answer.get("receipt", {}).get("outcome") == "committed", answer
END

timeout 30 "$BY" node start store-1
# The client tries for 30 s by itself, and only then gives the reason.
timeout -s KILL 120 "$BY" context put last v >put.log 2>&1 || { must grep 'log ends at version' put.log; exit 0; }
must by node stop store-2; must by node stop store-3
[ "$(timeout -s KILL 30 "$BY" cat f)" != ghost ] || fail "commits go on, and store-1 serves a commit of the other log"
