#!/usr/bin/env bash
# Agents that have searched the whole tree share a check, unless an earlier change alters what they found. Two of them
# add a file only if no other has one with the same word, so just one may. Breaks: docs/checks.md#batches.
# shellcheck disable=SC2016 # for the sandbox's shell
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'mkdir src; echo first >src/base'
must by tenant set red --check-batch 32 --required-check 'echo checking; cat src/* >/dev/null
	n=0; while [ $BRANCHYARD_RUN = gate ]; do n=$((n + 1)); cat missing-$n 2>/dev/null; sleep 1; done'
start lone red 'echo 1 >src/lone'
landed_at_once lone
start gate red 'echo 1 >src/gate'
await 60 is_checking gate
ids=(g{1..3} one other g{4..6})
for id in "${ids[@]}"; do
	case $id in g*) word=word-$id ;; *) word=claimed ;; esac
	start "$id" red "if grep -rq $word .; then echo late; else echo $word; fi >/tmp/found; cp /tmp/found src/$id"
done
await 60 eval "[ \"\$(by runs --live --json | jq '[.live[] | select(.place > 0)] | length')\" -gt 8 ] || [ -z \"\$(live g1 id)\" ]"
must by kill gate
for id in "${ids[@]}"; do receipt "$id"; done | jq -s . >receipts.json
jq -e 'all(.outcome == "committed")' receipts.json >/dev/null || fail "some did not land: $(cat receipts.json)"
[ "$({ by cat src/one; by cat src/other; } | sort | xargs)" = 'claimed late' ] || fail "both searches found nothing"
jq -e '[.[] | select(.checked_version > 0)] | length >= 2' receipts.json >/dev/null || fail "no check was shared: $(cat receipts.json)"
must by verify
