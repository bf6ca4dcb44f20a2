#!/usr/bin/env bash
# A check of what `git diff origin/main` names sees every change of its batch, so a bad one cannot ride past it.
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
up
land 'mkdir src; echo 0 | tee src/base src/old'
must by tenant set red --check-batch 16 --required-check 'echo checking; cat src/* >/dev/null
	n=0; while [ "$BRANCHYARD_RUN" = gate ]; do n=$((n + 1)); cat missing-$n 2>/dev/null; sleep 1; done
	git diff --name-only origin/main >/tmp/names; echo changed $(cat /tmp/names); ! grep -q bad /tmp/names'
start lone red 'echo 1 >src/lone'
landed_at_once lone
start gate red 'echo 1 >src/gate'
await 60 is_checking gate
ids=(a b bad c d e f g)
for id in "${ids[@]}"; do
	start "$id" red "echo 1 >src/$id; [ $id != c ] || rm src/old"
	await 60 waits "$id"
done
must by kill gate
for id in "${ids[@]}"; do receipt "$id"; done | jq -s . >receipts.json
[ "$(jq -r '.[] | select(.outcome != "committed") | "\(.id):\(.reason)"' receipts.json)" = bad:check_failed ] || fail "not just the bad change was refused: $(cat receipts.json)"
grep -q '^changed src/a src/b src/bad src/c .*src/old' a.log || fail "git did not name the whole batch: $(cat a.log)"
