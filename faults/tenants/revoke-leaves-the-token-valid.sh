#!/bin/bash
# A token has leaked, and the operator revokes it, pasted with a space after it or read from a file with CRLF. That same text opens the
# cluster as BRANCHYARD_TOKEN. `tenant revoke red TOKEN` prints nothing and exits 0, exactly as on success, and the token stays valid.
# It should revoke the token, or say that it revoked nothing. `node revoke` does both: it trims its token, and refuses one that it lacks.
# Breaks: docs/tenants.md, "`tenant revoke` at once for new calls"; `tenant revoke --help`, "Revoke one of a tenant's tokens".
# Cause (read): client/environment.go trims a token and cli/tenant.go does not. gateway/tenants.go, RevokeTokens, objects only to a token
#   of another tenant, so any other that matches nothing passes in silence.
# Repeats: 3 of 3 in each case. CASE=operator gives the operator's token as one of default's, under which the operator's runs are listed.
#   CONTROL=1 gives the tenant's token exactly.
# Other cases: operator
. "$(dirname "$0")/../lib.sh"
up
tenant=red
must by tenant set red
token=$(by tenant token red) || exit 2
if [ -n "${CONTROL:-}" ]; then :
elif [ "${CASE:-}" = operator ]; then tenant=default token=$(cat "$BRANCHYARD_DIR/admin.token")
else token=$token$'\r'
fi
BRANCHYARD_TOKEN=$token must by run -- touch before
said=$(by tenant revoke "$tenant" "$token" 2>&1) || { echo "ok, it was refused: $said"; exit 0; }
[ -z "$said" ] || { echo "ok, it said: $said"; exit 0; }
BRANCHYARD_TOKEN=$token by run -- touch after && fail "revoke exited 0 in silence, and the same token still commits"
echo ok
