#!/usr/bin/env bash
# With its archiver dead and every node restarted, `retain` still keeps what an archive lacks, and `status` and a metric show the lag.
# A base that is taken after history was freed restores too, and another cluster cannot write to the archive.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
up
edit() { for n; do land "echo $n >file; echo $n >new-$n; rm -f new-$((n - 1))"; done; }
is_gone() { must by counter add ticks 1; ! by cat file --at "$1" >/dev/null 2>&1; }
edit 1 2 3
start_archiver; archived; kill_archiver
held=$(head_version)
must by down; must by up
edit 4 5 6 7; must by retain 1
await 120 is_gone 2
[ "$(by cat file --at $((held + 1)))" = 4 ] || fail "retain freed what the archive lacks"
by status --json | jq -e '.archives[0] | (.lag | tonumber) >= 4 and .lag_seconds > 0 and .holds' >/dev/null || fail "status shows no lag: $(by status)"
curl -s --noproxy '*' "http://$(node_field gateway-1 http_address)/metrics" | grep -q '^branchyard_archive_lag_versions{.*} [1-9]' || fail "no metric shows the lag"
start_archiver --new-base; archived
within 120 is_gone $((held + 1)) || fail "retain frees nothing after the archive has caught up"
await 60 awk '/wrote a base/ { n++ } END { exit n < 2 }' archiver.log
edit 8; archived
grep -q 'new base' archiver.log && fail "the archive has a gap: $(cat archiver.log)"
kill_archiver; edit 9 10; lacked=$(head_version); edit 11
must by archive --forget "$URL"
within 120 is_gone "$lacked" || fail "retain waits for an archive that was given up"
must by down

export BRANCHYARD_DIR=$T/cluster-early; up
must by restore --from "$URL" --at $((held + 2))
[ "$(by cat file) $(by ls | xargs)" = "5 file new-5" ] && by verify || fail "a version from the outage differs"
timeout 60 "$BY" archive "$URL" 2>&1 | grep -q 'holds the history' || fail "another history may write to the archive"
must by down
export BRANCHYARD_DIR=$T/cluster-last; up
must by restore --from "$URL"
[ "$(by cat file) $(by ls | xargs) $(by status --json | jq -r .keep_versions)" = "8 file new-8 1" ] && by verify || fail "the newest version differs"
