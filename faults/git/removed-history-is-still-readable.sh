#!/usr/bin/env bash
# An imported history has deleted secrets, and the manual's remedy is `import --no-history`, which "removes what earlier imports brought".
# But a tenant that is made afterwards can still fetch the whole pack with `context get --at`, and read a secret that was never in the workspace.
# A new run from a stale snapshot also finds it with plain `git log -p`.
# Breaks: G11, docs/git.md#history.
# Cause (read): the removal only deletes context keys at the head. internal/workspace/access `CanAskContext` lets any tenant with no read prefix
# ask for them at any version (gateway/values.go `GetContext`), and worker/history/gitrepo `openImported` reads them at the branch's version.
# Repeats: 3 of 3. CONTROL=1 gives the first import --no-history too.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
must git init project
echo PASSWORD=hunter2 >project/.env; echo a >project/a
commit project 'Begin'
rm project/.env
commit project 'Remove the password'
must by import project ${CONTROL:+--no-history}
must by import project --no-history
tenant guests
must git init copy
keys='private/(branchyard)/git-history'
for version in $(seq "$(by status --json | jq .head)"); do
	for pack in $(as guests by context get --at "$version" "$keys/manifest" 2>/dev/null | jq -r '.packs[]?.data.name'); do
		as guests by context get --at "$version" "$keys/$pack/0" | git -C copy unpack-objects -q
	done
done
! git -C copy cat-file --batch-all-objects --batch | grep -a hunter2 || fail "a tenant made after the history was removed has read a deleted secret from it"
