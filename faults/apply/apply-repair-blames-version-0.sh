#!/usr/bin/env bash
# The repair command's input gives the version and run that changed each stale name. For a context key, `apply --repair` says
# "was changed at version 0 by run ".
# Breaks: S8 ("each version, run and diff on stdin").
# Cause (read): worker/branch/misfits.go, describeValue and describeDropped, set no Version for a value. lifecycle/retry.go, diverged,
#   also looks `context:KEY` up as a file.
# Repeats: 3 of 3. CONTROL=1 has the conflict over a file.
. "$(dirname "$0")/../lib.sh"
up
write() { if [ -n "${CONTROL:-}" ]; then echo "echo $1 >k"; else echo "branchyard context put k $1"; fi; }
land "$(write old)"
must by run --dry-run --id dry -- sh -c "$(write mine)"
must by run --id rival -- sh -c "$(write theirs)"
must by apply dry --repair "cat; $(write both)"
said=$(grep 'was changed' must.log) || exit 2
[[ $said = *'at version 2 by run rival' ]] || fail "the repair was told: $said"
