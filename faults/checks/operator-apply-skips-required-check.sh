#!/usr/bin/env bash
# A --required-check must pass in each of a tenant's branches before it lands; applied changes land with the tenant's limits;
# an operator who names a tenant takes on its limits. But in the documented review (dry run, then the operator's `apply`), the check never runs:
# not in the dry run, and not in the apply, even with --check. With `apply --tenant red` it does. `import --tenant red` skips it too.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up; tenant red --dry-runs-only --allow-apply --required-check false; tenant blue --required-check false
must as red "$BY" run --dry-run --id fix-7 -- sh -c 'echo broken > applied'
if [ -n "${CONTROL:-}" ]; then by apply fix-7 --tenant red; else by apply fix-7; fi
mkdir folder; echo broken >folder/imported
if [ -n "${CONTROL:-}" ]; then as blue "$BY" import folder; else by import folder --tenant blue; fi
by log
landed=$(by ls | grep -o 'applied\|imported' | xargs)
[ -z "$landed" ] || fail "commits of tenants whose required check is 'false' landed: $landed"
