#!/usr/bin/env bash
# A tenant reads only under its prefixes. `diff` of its kept changes still shows a file that it may no longer read. CONTROL=1 asks with `cat`.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir app vault; echo hidden > vault/key'
must by tenant set red; token=$(by tenant token red 2>/dev/null) || exit 2
must by run --tenant red --dry-run --id kept -- sh -c 'rm vault/key'
must by tenant set red --read-prefix app; sleep 3
ask='diff kept'; [ -z "${CONTROL:-}" ] || ask='cat vault/key'
! BRANCHYARD_TOKEN=$token by $ask | grep -q hidden || fail "red read vault/key"
