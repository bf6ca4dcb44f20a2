#!/usr/bin/env bash
# `branchyard search` exits 1 if it finds nothing, so a search that failed must exit otherwise. CONTROL=1 asks rg.
. "$(dirname "$0")/../lib.sh"
up; land 'echo needle >file'
search='branchyard search'; [ -z "${CONTROL:-}" ] || search=rg
codes=$(by run --dry-run -- sh -c "for words in 'other .' 'needle( .' 'needle missing'; do $search \$words; echo \$?; done" 2>/dev/null | xargs)
[ "$codes" = "1 2 2" ] || fail "no match, a bad pattern and a missing directory exit $codes"
