#!/bin/bash
# A gateway is paused while a campaign is stored, and the shard with the queue's root key is lost before it wakes. Asked to run one of
# the campaign's ids, it starts that ahead of its predecessor.
# Breaks: U4, U8; docs/campaigns.md, "`run --id` waits for it and starts nothing".
# Cause: a gateway that could not read the queue went by the announcements that it had had, even if it had missed one.
# CONTROL=1 stops no store.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 6 --gateways 2 --workers 1 --shards 2
node() { by status --json | jq -r --arg name "$1" ".nodes[] | select(.name == \$name).$2"; }
land 'echo 1 >f'
committed() { curl -s --noproxy '*' "http://$(node gateway-1 http_address)/metrics" | grep '^branchyard_gateway_runs_total{.*committed'; }
before=$(committed)
echo '{"id": "probe", "command": ["true"]}' >probe.jsonl
must by campaign start probe probe.jsonl; must by campaign wait probe
scheduler=gateway-1 other=gateway-2
[ "$(committed)" != "$before" ] || scheduler=gateway-2 other=gateway-1
pid=$(node $other pid) other=$(node $other http_address) scheduler=$(node $scheduler http_address)
# Of two shards, the first has the root key and the second the top folder and the id "sound".
mapfile -t stores < <(by status --json | jq -r '[.shards[0].replicas[].node] as $lost | .nodes[] | select(.name | IN($lost[])).pid')
at() { BRANCHYARD_ADDR=$1 BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") timeout -s KILL 12 "$BY" "${@:2}"; }
cat >lines.jsonl <<'END'
{"id": "test", "command": ["sleep", "300"]}
{"id": "sound", "command": ["sh", "-c", "echo 2 >f"], "after": ["test"]}
END
kill -STOP "$pid"
at "$scheduler" campaign start release lines.jsonl; started=$?
[ -n "${CONTROL:-}" ] || kill -KILL "${stores[@]}"
kill -CONT "$pid"
[ $started = 0 ] || exit 2
at "$other" run --id sound -- sh -c 'echo 2 >f'
content=$(at "$scheduler" cat f) || exit 2
[ "$content" = 1 ] || fail "a queued run landed while the one that it comes after had not ended"
