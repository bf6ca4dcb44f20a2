#!/usr/bin/env bash
# Tenant red makes only dry runs, and has a required check. Its review is merged on the host. The operator's `import` refuses it (check_failed),
# but the operator's mirror, with no --tenant, lands it with no check at all. And with CASE=effects, a review that passes and has a counter blocks that
# mirror for everybody (refused, "Push a commit that mends it"), where the same token's import lands it whole.
# Breaks: docs/git.md: "The operator's lands as the run's tenant, under its required check".
# Cause: gateway/importreviewed.go, reviewedIn: all of this hangs on rules.Operator, which is false for a mirror since it always names a tenant. Read.
# Repeats: 3 of 3 each. CONTROL=1 uses import.
. "$(dirname "$0")/../lib.sh"
g() { must git -C me "$@"; }
mirror() { by mirror "$T/host" --branch main --once --dir "$T/cache"; }
up; must git init --bare host; must git clone host me
echo 0 >me/a; commit me First; g push origin main; must mirror; must by export --git me
must by tenant set red --dry-runs-only --required-check 'test ! -e bad'
script='echo >bad'; [ "${CASE:-}" != effects ] || script='echo >good; branchyard counter add n 1'
must by run --dry-run --id fix --tenant red -- sh -ec "$script"; must by export --git me --run fix
g merge --no-ff --no-edit run/fix; g push origin main
if [ -n "${CONTROL:-}" ]; then by import me; else mirror; fi
! by cat bad >/dev/null 2>&1 || fail "red's change has landed without its required check"
[ "${CASE:-}" != effects ] || [ "$(by counter get n)" = 1 ] || fail "the mirror cannot land the review"
