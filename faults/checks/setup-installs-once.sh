#!/bin/bash
# With `npm ci` as the set-up step, a check finds node_modules, and npm installs again only when the lockfile or its package changes.
# The setting outlasts a backup, and can be cleared.
# Breaks: docs/checks.md#set-up.
. "$(dirname "$0")/../lib.sh"
up; mkdir package p
echo '{"name": "word", "version": "1.0.0", "bin": "cli.js"}' >package/package.json
printf '#!/usr/bin/env node\nconsole.log("one")\n' >package/cli.js; chmod +x package/cli.js; tar czf p/one.tgz package
sed -i s/one/two/ package/cli.js; tar czf p/two.tgz package
echo '{"name": "p", "scripts": {"test": "word | cmp - want"}}' >p/package.json; echo one >p/want; echo node_modules >p/.gitignore
must by import p
land 'npm install --offline ./one.tgz'
must by tenant set t --check-setup 'npm ci --offline --no-audit' --required-check 'npm test'
try() { # OUTCOME INSTALLS CHANGE
	id=run-$((++n)); by run --json --id $id --tenant t -- sh -c "$3" >receipt 2>/dev/null
	got="$(jq -r .outcome receipt) $(by logs $id 2>&1 | grep -c '^added 1 package')"
	[ "$got" = "$1 $2" ] || fail "'$3' gave $got, and not $1 $2: $(by logs $id 2>&1)"
}
n=0
try committed 1 'echo 1 >>want.txt'
try committed 0 'echo 2 >>want.txt'
try aborted 0 'echo two >want'
try committed 1 'echo two >want; npm install --offline ./two.tgz >/dev/null'
try committed 0 'echo 3 >>want.txt'
! by ls node_modules 2>/dev/null | grep -q . || fail 'node_modules has landed'

must by backup saved.tar.zst
export BRANCHYARD_DIR=$T/cluster2
up; must by restore saved.tar.zst
try committed 1 'echo 4 >>want.txt'
must by tenant set t --check-setup ''
try aborted 0 'echo 5 >>want.txt'
echo ok
