#!/usr/bin/env bash
# A snapshot keeps git's commits and stash. But if one of the tenant's secrets is a word that the runtime itself writes under .git, every snapshot
# loses them, though the agent never used the secret. `branch snapshot` exits 0 and says nothing. Release 0.4 passes this script.
# Breaks: docs/snapshots.md, on what a snapshot holds.
# Cause (read): internal/worker/lifecycle/snapshot.go `dropGitWithSecret` also searches the text that the runtime wrote.
# Repeats: 3 of 3. CONTROL=1 gives the secret another value.
. "$(dirname "$0")/../lib.sh"
up
value=true; [ -z "${CONTROL:-}" ] || value=s3cr3t-value
must by tenant set default --secret "USE_TLS=$value"
land 'echo old >f'
id=$(by branch open) || exit 2
must by branch exec "$id" -- sh -ec 'echo work >f; git stash'
snapshot=$(by branch snapshot "$id") || exit 2
by run --from "$snapshot" -- git stash pop
[ "$(by cat f)" = work ] || fail "the snapshot has lost the stashed work"
