#!/bin/bash
# `export --git --run ID --squash` of a queued dry run must make its review branch. It says that the version "is older than the history that the
# cluster keeps", though the cluster keeps everything. Under `retain`, --squash is the only way to begin, so a campaign's runs cannot be reviewed.
# Breaks: G14, G15.
# Cause (read): a queued run forks at the queue's own commit, which Log hides, so cli/gitbridge/workspace.go, commit, returns nil (review.go, writeUpTo).
# Repeats: 3 of 3. CONTROL=1 does not queue the run.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 > file'
[ -n "${CONTROL:-}" ] || must by run --queue --dry-run --id fix -- sh -c 'echo 2 > file'
must by run --dry-run --id fix -- sh -c 'echo 2 > file'

by export --git mirror --run fix --squash || fail "the export failed"
[ "$(git -C mirror show run/fix:file)" = 2 ] || fail "the branch lacks the change"
