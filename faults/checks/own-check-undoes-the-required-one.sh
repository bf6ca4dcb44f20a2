#!/usr/bin/env bash
# A caller's check that read a context key ran again after the required check had written it, and replaced that value.
# What lands must have the required check's. CONTROL=1 does not read the key.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red --allow-apply --required-check 'branchyard context put verdict required'
must by run --tenant red --dry-run --id work -- touch f
look='branchyard context get verdict'; [ -z "${CONTROL:-}" ] || look=:
must by apply work --tenant red --check "$look; branchyard context put verdict own"
[ "$(by context get verdict)" = required ] || fail "the caller's check undid the required one"
