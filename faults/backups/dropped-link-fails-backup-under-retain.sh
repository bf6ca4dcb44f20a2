#!/bin/bash
# A backup has a minute to resume despite `retain`. If it is the client's link that drops, and not the gateway, it has only 10 s:
# after an outage of 20 s, which the client waits out, the backup fails because its version is gone.
# Breaks: L8 and docs/limits.md ("An export or a backup has a minute to resume"), O9.
# Cause (read): gateway/pins.go keeps a pin for pinLingers after its stream has broken. The gateway's next heartbeat has none, and
#   sequencer/ledger/pins.go, hear, then drops it at once: pinGrace covers only a gateway that falls silent. Exports do the same.
# Repeats: 3 of 3. CONTROL=1 leaves out `retain`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/slow-backup.sh"
up
fill
[ -n "${CONTROL:-}" ] || must by retain 20

begin_backup
for _ in $(seq 30); do must by counter add commits 1; done
touch cut
sleep 20 # the outage
end_backup || fail "the backup could not resume after 20 s"
