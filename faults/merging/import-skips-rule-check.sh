#!/usr/bin/env bash
# A rule's check must pass on what a change to its file would land. An import replaces the file without it. CONTROL=1: a run makes the change.
. "$(dirname "$0")/../lib.sh"
up
land 'echo good >list'
printf '[[merge]]\npath = "list"\nrule = "lines"\ncheck = "grep -q good list"\n' >policy.toml; must by policy set policy.toml
mkdir tree; echo bad >tree/list
if [ -n "${CONTROL:-}" ]; then by run -- sh -c 'echo bad >list'; else by import tree; fi
[ "$(by cat list)" = good ] || fail "a file that fails its rule's check has landed"
