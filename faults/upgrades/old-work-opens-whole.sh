#!/usr/bin/env bash
# The queue, runs' snapshots, kept changes, images and imported git history of 0.6 open whole, from its folder and from its backup.
# Releases before 0.4 had none of them but kept changes: TestDataOfTheReleaseOpensWhole has the rest, for every release.
# Other cases: backup 0.5 0.5-backup 0.4 0.4-backup
. "$(dirname "$0")/../lib.sh"
. "$LIB/image.sh"
new=$BY
case ${CASE:-} in 0.4*) BY=${BY_04:?} ;; 0.5*) BY=${BY_05:?} ;; *) BY=${BY_06:?} ;; esac
up
must git init repo; echo one >repo/list; GIT_AUTHOR_NAME=Ann commit repo first
echo two >>repo/list; GIT_AUTHOR_NAME=Bob commit repo second
must by import repo
make_image tools.tar note; must by image add tools tools.tar
must by tenant set red --image tools
snapshot=$(by run --dry-run -- sh -ec 'echo saved >saved; mkdir ~/notes; echo mine >~/notes/a; branchyard counter add paid 5 >&2
	branchyard snapshot --keep ~/notes' 2>/dev/null) || exit 2
must by run --dry-run --id kept -- sh -c 'echo kept >kept'
echo '{"id": "first", "command": ["sh", "-c", "echo a >a"]}' >runs.jsonl
must by campaign start chain runs.jsonl; must by campaign wait chain; must by campaign pause chain
printf '{"id": "%s", "command": ["sh", "-ec", "%s"], "after": ["%s"]}\n' second 'cp a b' first third 'cp b c' second >runs.jsonl
must by campaign start chain runs.jsonl
! by cat b >/dev/null 2>&1 || exit 2
[[ ${CASE:-} != *backup ]] || must by backup saved.tar.zst
must by down

BY=$new
if [[ ${CASE:-} = *backup ]]; then
	export BRANCHYARD_DIR=$T/cluster2
	up; must by restore saved.tar.zst
else
	must by up
	by apply kept && by cat kept || fail "kept changes do not land"
fi
by run --dry-run -- git blame list >blame 2>&1
grep -q 'Ann.*one' blame && grep -q 'Bob.*two' blame || fail "the imported history is gone: $(cat blame)"
# shellcheck disable=SC2016
by run --tenant red -- /bin/sh -ec 'read -r text </note; [ $text = note ]' || fail "the image is gone"
by run --from "$snapshot" -- sh -ec 'cat ~/notes/a >>saved' || fail "the snapshot does not land"
[ "$(by cat saved | xargs) $(by counter get paid)" = 'saved mine 5' ] || fail "the snapshot landed in part"
! by run --from "$snapshot" -- true || fail "the snapshot landed twice"
must by campaign resume chain
timeout 100 "$BY" campaign wait chain && [ "$(by cat c)" = a ] || fail "the queued runs did not land: $(by campaign status chain)"
by verify || fail "verify fails"
