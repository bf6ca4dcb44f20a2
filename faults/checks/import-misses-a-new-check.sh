#!/usr/bin/env bash
# Once a policy with a check has committed, no later version may rewrite that file without passing it. An import that was under way
# lands after the policy, unchecked. A reservation only fixes the order of the race.
# Breaks: M11; R9.
# Cause (read): gateway/importpart.go, prepare, asks the policy at the fork, and import.go, run, makes the commit depend on
# keys.Policy only if it has a merged edit.
# Repeats: 3 of 3. CONTROL=1 sets the policy before the import begins.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
land 'echo good >list'; mkdir site; echo bad >site/list
printf '[[merge]]\npath = "list"\nrule = "lines"\ncheck = "grep -q good list"\n' >policy.toml
if [ -n "${CONTROL:-}" ]; then
	must by policy set policy.toml; by import site --overwrite
else
	hold list
	by import site --overwrite & importer=$!
	await 60 someone_waits
	must by policy set policy.toml
	by branch close "$HOLDER" >/dev/null 2>&1
	wait $importer
fi
[ "$(by cat list)" = good ] || fail "a file that fails its rule's check landed after the policy"
