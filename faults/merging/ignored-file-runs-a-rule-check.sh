#!/bin/bash
# A run installs packages into an ignored folder, and edits its code. The packages' manifests match a rule with a check, but never land.
# So the run should land with no check. One that ignores such a file after `git add` must still pass it.
# Breaks: docs/merging.md, a check "must pass before a change to the file lands". CONTROL=1 installs no manifest.
. "$(dirname "$0")/../lib.sh"
up
land 'echo node_modules/ >.gitignore'
printf '[[merge]]\npath = "**/package.json"\nrule = "lines"\ncheck = "false"\n' >policy
must by policy set policy
install='mkdir -p node_modules/a; echo {} >node_modules/a/package.json'
[ -z "${CONTROL:-}" ] || { land 'mkdir node_modules; echo 1 >code'; exit 0; }
by run -- sh -ec "$install; echo 1 >code" || fail "a file that does not land ran its rule's check"
by run --id forced -- sh -ec 'mkdir app; echo {} >app/package.json; git add app; echo app/ >>.gitignore'
[ "$(by receipt forced --json | jq -r .reason)" = check_failed ] || fail "an ignored file that git tracks skipped its rule's check"
echo ok
