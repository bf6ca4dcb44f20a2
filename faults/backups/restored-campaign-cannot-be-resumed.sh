#!/bin/bash
# A restored campaign can be resumed, and its runs land once. A campaign that was paused before the backup cannot: `resume` fails with
# "another call about the campaign came in between", and so does `cancel`. That should last until the new cluster's log is as long as the old
# one's was, and hold for `pause` and `retry` of any campaign that was ever paused, resumed, cancelled or retried.
# Breaks: O3, U1, U5, U8 (docs/campaigns.md, "you restore a backup: starts in the new cluster").
# Cause: internal/gateway/queue/backup.go, BackUp and Restore (read), keep the header's ControlIndex, an index in the old cluster's log.
# schedule/control.go, Control, takes every fence below it for a late copy. Headers under done/ have it too.
# Repeats: 3 of 3. CONTROL=1 leaves out the campaign's pause, and pauses its tenant instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
seq 300 | sed 's/.*/{"command": ["true", "&"]}/' >earlier.jsonl # some history
must by campaign start earlier earlier.jsonl --parallel 1; must by campaign wait earlier
seq 3 | sed 's/.*/{"command": ["sh", "-c", "sleep 3; echo 1 > file-&"]}/' >runs.jsonl
must by campaign start upgrade runs.jsonl --parallel 1
if [ -n "${CONTROL:-}" ]; then must by tenant pause default; else must by campaign pause upgrade; fi
must by backup saved.tar.zst
must by down

export BRANCHYARD_DIR=$T/cluster-new
up
must by restore saved.tar.zst
must by tenant resume default
if ! by campaign resume upgrade >resume.log 2>&1; then
	timeout 5 "$BY" campaign cancel upgrade >/dev/null 2>&1
	fail "resume says: $(head -1 resume.log). After a cancel too, $(by campaign status upgrade)"
fi
timeout 60 "$BY" campaign wait upgrade 2>/dev/null || fail "the restored campaign did not land"
echo ok
