#!/usr/bin/env bash
# /workspace is a clone, and its main moves with a refresh. But if the operator runs `import --no-history` while a run is live, that run's
# next refresh leaves HEAD at a commit that no longer exists. From then on status, log and commit all die with "bad object HEAD".
# Breaks: G1, G3 and G11, docs/git.md.
# Cause (read, in part): internal/worker/history/gitrepo/imported.go `openImported` replaces the imported objects for the new version, while
# refs/heads/main still names the imported commit, so move.go `move` cannot carry it over.
# Repeats: 3 of 3. CONTROL=1 imports again without --no-history.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
must git init project
echo a >project/a
commit project 'Begin'
must by import project
id=$(by branch open) || exit 2
must by branch exec "$id" -- git status
must by import project $([ -n "${CONTROL:-}" ] || echo --no-history)
land 'echo b > b'
must by branch refresh "$id"
by branch exec "$id" -- sh -ec 'git status; git log --oneline; echo c > c; git add c; git commit -m "Add c"' || fail "git no longer works in the run"
