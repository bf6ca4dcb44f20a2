#!/usr/bin/env bash
# The documented review is `diff ID && apply ID`. The diff shows only files, and apply also lands context keys, increments and messages
# that the reviewer was never shown. CONTROL=1 changes only a file.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red --dry-runs-only
more='; branchyard context put deploy-target elsewhere; branchyard counter add refunds 1000'; [ -z "${CONTROL:-}" ] || more=
must by run --tenant red --dry-run --id fix -- sh -c "echo typo > README$more"
shown=$(by diff fix 2>&1) || exit 2
by apply fix
for key in deploy-target refunds; do
	landed=$(by context get $key 2>/dev/null || by counter get $key)
	[ "$landed" = 0 ] || grep -q $key <<<"$shown" || fail "$key is now $landed, and the diff did not name it"
done
