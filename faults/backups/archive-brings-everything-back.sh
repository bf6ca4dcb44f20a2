#!/usr/bin/env bash
# Every node is lost. The archive brings back versions, receipts, snapshots, images, campaigns, settings and what git needs,
# whether they were in its base or came later, and no secret or token. A client of the old history is told.
# Other cases: s3
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
. "$LIB/image.sh"
[ "${CASE:-}" != s3 ] || start_s3
up
git init -q project; echo first >project/NEWS; echo 1 >project/source; commit project Founded
must by import project
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' | must by policy set -
# work NAME leaves one of each thing.
work() {
	make_image "$1.tar" "$1"; must by image add "$1" "$1.tar"
	must by run --id "landed-$1" -- sh -ec "echo said $1; mkdir $1; head -c 1500000 /dev/urandom >$1/large; echo $1 >>NEWS; branchyard counter add n 1"
	by run --id "failed-$1" -- false 2>/dev/null
	must by run --id "dry-$1" --dry-run -- sh -c "echo dry >dry-$1"
	by run --dry-run -- sh -c "cat source >saved-$1; branchyard snapshot" >"snapshot-$1" 2>/dev/null
	must by message send box "$1"
}
seen() { by log --json -n 0 | jq '.commits[] | del(.history)'; for id in {landed,failed,dry}-{early,late}; do by receipt --json "$id"; by logs "$id" 2>&1; done; by message list box; by policy show; }
work early
start_archiver; archived; kill_archiver
work late
start_archiver
must by tenant set red --weight 3 --secret KEY=old
token=$(by tenant token red)
must by run --queue --tenant red --id needs-secret -- sh -c '[ "$KEY" = new ] || sleep 600'
printf '%s\n' '{"id": "before", "command": ["branchyard", "counter", "add", "n", "1"]}' \
	'{"id": "after", "command": ["sh", "-c", "branchyard message receive go --wait 10m && branchyard counter add n 1"]}' | must by campaign start long -
must by receipt --wait before
must by export --git project
must by export folder
archived
seen >before; read -r version history < <(by head)
lose_everything

by restore --from "$URL" >restore.log 2>&1 || fail "the restore failed: $(cat restore.log)"
seen >after; diff before after || fail "the history differs"
[ "$(head_version)" -gt 0 ] && [ "$(by head | cut -d' ' -f3)" != "$history" ] || fail "the history has the same id"
by ls --in-history "$history" >/dev/null 2>&1 && fail "a client of the old history was not told"
timeout 60 "$BY" watch --after "$version" 2>&1 | grep -q restored || fail "a watch from a bare version was not told"
grep -q 'tenant red is paused' restore.log || fail "a tenant without its secrets was not paused: $(cat restore.log)"
[ "$(by tenant list --json | jq -c '.tenants[] | select(.name == "red") | [.weight, (.secrets // [] | length)]')" = '[3,0]' ] || fail "red has other settings"
BRANCHYARD_TOKEN=$token by ls >/dev/null 2>&1 && fail "an old token works"
must by tenant set red --secret KEY=new; must by tenant resume red; must by message send go now
by campaign wait long && by receipt --wait needs-secret || { by receipt --json after; by logs after; fail "a queued run did not land"; }
for name in early late; do
	must by run --id "landed-$name" -- branchyard counter add n 100
	[ "$(by run --image "$name" -- sh -c 'read -r note </note; echo $note' 2>/dev/null)" = "$name" ] || fail "the image $name does not work"
	by apply "dry-$name" && by run --from "$(cat "snapshot-$name")" -- true && by cat "saved-$name" || fail "the saved work of $name does not land"
done
[ "$(by counter get n)" = 4 ] || fail "4 runs added $(by counter get n)"
land 'git log --format=%s | grep -x Founded; rm -r early; echo restored >>NEWS'
by ls early >/dev/null 2>&1 && fail "an emptied directory stays"
by revert landed-late || fail "an old commit cannot be reverted"
echo edited >folder/source; must by import folder
[ "$(by cat NEWS | tail -1) $(by cat source)" = "restored edited" ] || fail "importing an old export undid later work"
by export --git project >export.log 2>&1 && grep -q -v restor export.log || fail "git's export does not go on: $(cat export.log)"
must by node stop store-1; rm -rf "$BRANCHYARD_DIR/data/store-1"; must by node start store-1
by verify || fail "a store that lost its disk did not get the restored data"
