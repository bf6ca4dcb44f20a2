#!/usr/bin/env bash
# Only the last version of a batch was checked. So no backup is of an earlier one, and `restore --at` refuses those.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
. "$LIB/train.sh"
up
land 'mkdir src; echo 0 >src/base'
start_archiver; archived
must by tenant set red --check-batch 16 --required-check 'echo checking; cat src/* >/dev/null
	n=0; while [ "$BRANCHYARD_RUN" = gate ]; do n=$((n + 1)); cat missing-$n 2>/dev/null; sleep 1; done'
start gate red 'echo 1 >src/gate'
await 60 is_checking gate
ids=(a b c d e)
for id in "${ids[@]}"; do
	start "$id" red "echo 1 >src/$id"
	await 60 waits "$id"
done
while [ -d "$T" ] && [ ! -e landed ]; do by backup --json saved | jq .version; done >saved-versions & backups=$!
must by kill gate
for id in "${ids[@]}"; do receipt "$id"; done | jq -s . >receipts.json
touch landed; wait $backups
read -r inside checked < <(jq -r 'map(select(.version < .checked_version)) | min_by(.version) | "\(.version) \(.checked_version)"' receipts.json)
[ "$inside" != null ] || { echo "SETUP FAILED: no batch: $(cat receipts.json)"; exit 2; }
jq -e -s --slurpfile r receipts.json 'length > 0 and all(. as $v | $r[0] | all(.version != $v or .checked_version <= $v))' saved-versions >/dev/null ||
	fail "a backup was taken inside a batch: $(cat saved-versions)"
must by backup saved; archived; by ls src >all; by ls src --at "$checked" >wanted
lose_everything

by restore --from "$URL" --at "$inside" 2>refusal && fail "version $inside was restored"
grep -q -- "--at $((inside - 1)) or --at $checked" refusal || fail "the nearest versions are not named: $(cat refusal)"
up
must by restore --from "$URL" --at "$checked"
by ls src | diff wanted - && by verify || fail "the restored batch differs"
by restore --from "$URL" 2>/dev/null && fail "a cluster with commits was replaced"
must by down; export BRANCHYARD_DIR=$T/cluster-from-backup
up; must by restore saved
by ls src | diff all - && [ "$(by tenant list --json | jq '.tenants[] | select(.name == "red").check_batch')" = 16 ] || fail "the backup lost a batch or its setting"
