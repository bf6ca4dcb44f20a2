#!/bin/bash
# A path that is not UTF-8 is quoted in the API. Instead one tenant's read prefix with such a name is stored raw, and ListTenants over JSON
# then answers 500 for the operator.
# Breaks: C4, "non-UTF-8 paths are quoted".
# Cause (read): newTenantSet in internal/cli/tenant.go does not quote, and codec.Binary checks no string. Write prefixes and checks are alike.
# Repeats: 3 of 3. CONTROL=1 uses a plain name.
. "$(dirname "$0")/../lib.sh"
up
name=$'caf\xe9'
[ -z "${CONTROL:-}" ] || name=cafe
by tenant set red --read-prefix "$name"
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
curl -sS --noproxy '*' --fail-with-body "http://$gateway/branchyard.v1.Branchyard/ListTenants" -H 'Content-Type: application/json' -d '{}' \
	-H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" || fail "the tenants cannot be listed"
