#!/bin/bash
# A dry run's changes land at most once. If its review branch has been imported, `apply` of the run must end `already_done` or in a conflict.
# It commits, and the run's line is in the file twice. (The manual says to apply or to import; nothing stops a second reviewer doing the other.)
# Breaks: `apply --help`, "The changes land at most once"; S16.
# Cause (read): cli/gitbridge/review.go, writeReview, names the run in a trailer, but an import sets no applied marker (worker/builtin/once.go).
# Repeats: 3 of 3. CONTROL=1 lands it first by `apply`, in place of the import.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "ledger"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
land 'echo opened > ledger'
must by run --dry-run --id pay -- sh -c 'echo paid >> ledger'
must by export --git mirror --run pay
if [ -z "${CONTROL:-}" ]; then must by import mirror --rev run/pay; else must by apply pay; fi

by apply pay
[ "$(by cat ledger | grep -c paid)" = 1 ] || fail "the run's line landed $(by cat ledger | grep -c paid) times"
