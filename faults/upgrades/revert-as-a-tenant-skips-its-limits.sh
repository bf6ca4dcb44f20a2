#!/bin/bash
# The operator runs `revert ID --tenant red`. It should be held to red's required check, as `append --tenant red` is. It lands without
# the check, and is recorded as red's commit. With CASE=prefix it changes a file outside red's write prefix.
# Breaks: X9; docs/tenants.md, "An operator who names a tenant takes on that tenant's limits."
# Cause (read): gateway/execute.go, line 70, keeps the operator's rights for any revert (`|| spec.Revert != nil`).
# Repeats: 3 of 3 in each case. CONTROL=1 asks with red's token.
# Other cases: prefix
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
must by run --tenant red --id licence -- touch LICENSE
if [ "${CASE:-}" = prefix ]; then must by tenant set red --write-prefix red; else must by tenant set red --required-check 'test -e LICENSE'; fi
if [ -n "${CONTROL:-}" ]; then
	token=$(by tenant token red) || exit 2
	BRANCHYARD_TOKEN=$token by revert licence --tenant red
else
	by revert licence --tenant red
fi
by cat LICENSE || fail "a commit of red's has landed against red's limits"
