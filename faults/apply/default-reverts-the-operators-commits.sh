#!/usr/bin/env bash
# The operator's typed calls and restores are not the tenant default's, and only the operator may revert another's commits.
# But `revert --all-of default`, with a mere token of that tenant, undoes them too. Soon after a restore, that empties the whole workspace.
# Breaks: X8, docs/tenants.md: "The operator's typed calls and restores are not `default`'s"; docs/agents.md: "undoes a tenant's recent commits".
# Cause (read): internal/worker/builtin/revert.go `versionsToRevert` and builtin.go `ended` compare Receipt.Tenant, where the gateway uses Receipt.Owner().
# The operator's own `revert --all-of default` picks the same commits.
# Repeats: 3 of 3. CONTROL=1 reverts the tenant's own run by its id instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
land 'mkdir src; echo precious > src/main.c'
must by backup saved.tar.zst
must by down
export BRANCHYARD_DIR=$T/cluster2
up
must by restore saved.tar.zst
must by context put release/frozen yes
tenant default
must as default by run --id mistake -- sh -c 'echo junk > junk'
if [ -z "${CONTROL:-}" ]; then as default by revert --all-of default --since 30m; else as default by revert mistake; fi
lost=
[ "$(by cat src/main.c)" = precious ] || lost="the restored files"
[ "$(by context get release/frozen)" = yes ] || lost="$lost and the operator's context key"
[ -z "$lost" ] || fail "a tenant that took back its own commits also removed $lost"
