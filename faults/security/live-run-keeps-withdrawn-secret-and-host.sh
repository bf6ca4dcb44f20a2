#!/usr/bin/env bash
# A tenant's settings change while the cluster runs, and each attempt gets the tenant's secrets. The operator takes a secret and an allowed host
# away. An attempt that starts afterwards, in a new sandbox, is still given the secret and still reaches the host (a mock on this machine).
# Breaks: F7, docs/tenants.md: "Everything here can change while the cluster runs"; S20; X1, docs/security.md: "hosts that the operator allowed".
# Cause (read): internal/worker/lifecycle/agent.go `runCommand` builds every sandbox from Run.tenant, which is from the run's acceptance;
# worker/machine.go `Run` makes the proxy from that. An open branch's commands keep both for as long as it is open.
# Repeats: 3 of 3. CONTROL=1 starts the run after the change of settings.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
mkdir site; echo reached >site/page
python3 -u -m http.server --bind 127.0.0.1 --directory site 0 >mock.log 2>&1 & MOCK=$!
for _ in $(seq 100); do port=$(sed -n 's/.* port \([0-9]*\) .*/\1/p' mock.log); [ -z "$port" ] || break; sleep 0.1; done
[ -n "$port" ] || exit 2
up
land 'echo wait > step'
tenant red --secret KEY=hunter2 --allow-host "127.0.0.1:$port"
try='echo "key has ${#KEY} bytes"; curl -s -m 10 --proxytunnel --noproxy "" --proxy "${HTTPS_PROXY:?}" http://127.0.0.1:'$port'/page'
as red by run -- sh -c "$try" | grep -q reached || exit 2
withdraw() {
	must by tenant set red --secret '' --allow-host ''
	as red by run -- sh -c "$try" 2>&1 | grep -q 'key has 0' || exit 2 # the worker has the new settings
}
[ -z "${CONTROL:-}" ] || withdraw
must as red by run --detach --id agent -- sh -c 'if [ "$(cat step)" = wait ]; then echo waiting; sleep 100; fi; ('"$try"') > seen; true'
for _ in $(seq 200); do by logs agent 2>/dev/null | grep -q waiting && break; sleep 0.1; done
withdraw
land 'echo go > step' # the first attempt loses, and a second begins
by receipt agent --wait
seen=$(by cat seen 2>/dev/null)
case $seen in *reached* | *"7 bytes"*) fail "an attempt that began after both were withdrawn says:" $seen ;; esac
