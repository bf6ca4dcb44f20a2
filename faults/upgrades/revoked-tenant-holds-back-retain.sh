#!/bin/bash
# A confined tenant opens one HoldHistory call with `briefly`, and leaves it open. The operator revokes its token, pauses it and kills its
# runs. `retain` still frees nothing from that version on, for as long as the connection lasts, so the stores grow without bound.
# Breaks: docs/security.md (a tenant's clients are trusted "only for that tenant, by its token"); O9; docs/operations.md, "a tenant misbehaves".
# Cause (read): gateway/backup.go, HoldHistory, lets any caller pin with `briefly`, has no time limit, and never looks at the token again.
# Repeats: 3 of 3. CONTROL=1 closes the connection.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red --dry-runs-only --read-prefix public
token=$(by tenant token red) || exit 2
land 'echo old >file'
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
printf '\0\0\0\0\x1b{"oldest":1,"briefly":true}' >request
curl --noproxy '*' -sN -H "Authorization: Bearer $token" -H 'Content-Type: application/connect+json' --data-binary @request \
	"http://$gateway/branchyard.v1.Branchyard/HoldHistory" >answer & MOCK=$!
for _ in $(seq 100); do [ -s answer ] && break; sleep 0.1; done
[ -s answer ] || exit 2
must by tenant revoke red
must by tenant pause red
must by kill --tenant red
[ -z "${CONTROL:-}" ] || { kill "$MOCK"; MOCK=; }
must by retain 1
deadline=$((SECONDS + 100)) # a hold may linger for a minute
while [ $SECONDS -lt $deadline ]; do
	land true
	by cat file --at 1 2>&1 | grep -q 'older than' && { MOCK=$(running "$MOCK"); exit 0; }
	sleep 1
done
fail "100 s after its token was revoked, the tenant still keeps version 1 and all after it"
