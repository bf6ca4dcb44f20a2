#!/usr/bin/env bash
# Running the id of a queued run waits for it and starts nothing. A gateway that was paused for a few seconds while the campaign was
# stored starts it at once instead, so a release lands before the test that it is to come after. Every request is sent after
# `campaign start` has answered.
# Breaks: U4, U8, C3; docs/campaigns.md, "`run --id` waits for it and starts nothing". Another way to restarted-gateway-starts-a-queued-id.
# Cause (read): gateway/durable.go, lookUpQueued, calls Sync(ctx, 0), which does nothing once the queue has ever been read, and
#   queueports.go, Announce, gives a gateway up after 2 s. checkNotQueued (imports) uses the same lookup.
# Repeats: 3 of 3. CONTROL=1 pauses no gateway.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
node() { by status --json | jq -r --arg name "$1" ".nodes[] | select(.name == \$name).$2"; }
must by run --queue --id probe -- true; must by receipt --wait probe
other=
for _ in $(seq 100); do
	for n in 1 2; do
		curl -s --noproxy '*' "http://$(node gateway-$n http_address)/metrics" | grep -q '^branchyard_gateway_runs_total{.*committed' &&
			scheduler=gateway-$n other=gateway-$((3 - n))
	done
	[ -z "$other" ] || break
	sleep 0.1
done
[ -n "$other" ] || exit 2
cat >ask.py <<'END'
import base64, gzip, http.client, json, os, signal, sys
scheduler, other, pid, n = sys.argv[1:]
with open(os.environ["BRANCHYARD_DIR"] + "/admin.token") as file:
    headers = {"Authorization": "Bearer " + file.read().strip(), "Content-Type": "application/json"}
def send(address, method, body):
    link = http.client.HTTPConnection(address, timeout=30)
    link.request("POST", "/branchyard.v1.Branchyard/" + method, json.dumps(body), headers)
    return link
ship = {"id": "ship" + n, "command": ["touch", "shipped" + n]}
lines = [{"id": "test" + n, "command": ["sh", "-c", "sleep 300; false"]}, ship | {"after": ["test" + n]}]
text = base64.b64encode(gzip.compress("\n".join(map(json.dumps, lines)).encode())).decode()
try:
    if not os.environ.get("CONTROL"):
        os.kill(int(pid), signal.SIGSTOP)
    assert send(scheduler, "StartCampaign", {"name": "release" + n, "defaults": {}, "linesGzip": text}).getresponse().status == 200
    asked = send(other, "Run", {"spec": ship, "detach": True})
finally:
    os.kill(int(pid), signal.SIGCONT)
assert asked.getresponse().status == 200
END
for i in 1 2 3 4 5 6; do
	must python3 ask.py "$(node "$scheduler" http_address)" "$(node "$other" http_address)" "$(node "$other" pid)" $i
	timeout 1 "$BY" receipt --wait ship$i >/dev/null 2>&1
	landed=$(by ls | xargs)
	[ -z "$landed" ] || break
done
must by kill --tenant default
[ -z "$landed" ] || fail "$landed landed while the test that it comes after was still running"
