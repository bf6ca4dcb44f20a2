#!/usr/bin/env bash
# A run keeps a file with its secret in a snapshot, and the secret is then replaced. Whatever goes on from there should still mask the old value.
# Instead that lands in a commit's message, which every tenant can read.
# Breaks: docs/agents.md, secrets are replaced by *** in output and receipts.
# Cause (read): lifecycle.runSecrets starts from the tenant's current secrets, and a snapshot, which is stored, carries none.
# CONTROL=1 keeps the secret.
. "$(dirname "$0")/../lib.sh"
up
old=made-up-key-0123456789
must by tenant set default --secret KEY=$old
# shellcheck disable=SC2016
snapshot=$(by run --dry-run -- sh -ec 'mkdir ~/state; echo $KEY >~/state/key; branchyard snapshot --keep ~/state' 2>/dev/null) || exit 2
[ -n "${CONTROL:-}" ] || must by tenant set default --secret KEY=another-key-9876543210
# shellcheck disable=SC2016
must by run --from "$snapshot" -- sh -ec 'echo 1 >feed; git add feed; git commit -m "Sync with $(cat ~/state/key)"'
by log >logged || exit 2
! grep $old logged || fail "the old secret is in the log"
