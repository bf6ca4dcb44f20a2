#!/bin/bash
# `cancel` ends a pause, so `pause`, `cancel`, `retry`, `wait` runs the failed lines again. If the last live run ends by itself between the
# pause and the cancel, the pause now stays, although `status` says done, and the retried runs never start. by-0.4 runs them.
# Breaks: U5. A regression of 890d3d86.
# Cause: schedule/control.go, IsChangedBy (read), says that a cancel changes nothing when no run is left, but Control also clears Paused.
# Repeats: 3 of 3. CONTROL=1 cancels while the run is still live.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
. "$LIB/gate.sh"
up
echo '{"id": "job", "command": ["sh", "-c", "test -e mended || { '"$(gate)"'; false; }"]}' >runs.jsonl
must by campaign start upgrade runs.jsonl
must within 30 has upgrade live 1
must by campaign pause upgrade
[ -n "${CONTROL:-}" ] || { open_gate; must within 60 has upgrade aborted 1; }
must by campaign cancel upgrade
land 'touch mended'
must by campaign retry upgrade
within 15 has upgrade committed 1 || fail "after cancel and retry, the campaign is $(count upgrade state) with $(count upgrade queued) queued"
echo ok
