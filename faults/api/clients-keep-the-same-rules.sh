#!/usr/bin/env bash
# Each client installs outside the checkout, keeps the rules for retries and unknown outcomes, and lands checked runs on a real cluster.
# Other cases: python typescript
# Takes: 40 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/clients.sh"
install_driver "${CASE:-go}"
must go build -C "$SRC" -o "$T/clientrules" ./internal/check/clientrules
./clientrules "${driver[@]}" || fail "it breaks a rule"

must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
must by tenant set default --required-check '[ ! -e bad ]'
# gives RESULTS STEP... fails unless the steps print those lines.
gives() {
	local got
	got=$("${driver[@]}" 60 "${@:2}" | paste -sd';')
	[ "$got" = "$1" ] || fail "${*:2} gave $got"
}
gives 'started;working;committed;a:0:5' start:a logs:a wait:a diff:a
gives 'started;aborted;bad:0:5' queue:bad wait:bad diff:bad
gives 'started;typed;committed;b:5' open:b exec:b commit:b files:b
kill -9 "$(pid_of gateway-1)"
gives 'started;2;started;killed' campaign:c finish:c open:d kill:d
gives 'committed;ini/empty:0:0 ini/large:0:9437184;ini/empty:0 ini/large:9437184' import:i diff:i files:ini
gives "$(by log --json | jq -r '[.commits[].version] | reverse | join(" ")');set;not_found" watch:5 tenant:red logs:nobody
[ "${CASE:-}" != typescript ] || { compile "$LIB/typescript.mts"; GATEWAY=$(node_field gateway-2 http_address) TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") timeout 300 node typescript.mjs; } || fail "the package's own cases failed"
