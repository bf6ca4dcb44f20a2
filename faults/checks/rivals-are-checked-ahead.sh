#!/usr/bin/env bash
# Rivals are checked side by side, on two workers, each on top of those ahead of it. Each lands on a check that saw exactly what lands.
# Changes add, edit, link and remove files, and make them executable.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
. "$LIB/gate.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'mkdir -p src/old; echo 0 | tee src/edited src/old/file src/mode; echo "*.o" >.gitignore'
tree='(ls -RF src; cksum src/edited src/*/*/* 2>/dev/null) | sort | cksum'
must by tenant set red --required-check "echo checking; echo saw \$( $tree); echo built >build.o; sleep 3
	[ \$BRANCHYARD_RUN != edit ] || $(gate)"
for n in 1 2; do start "first-$n" red "echo 1 >src/first-$n"; landed_at_once "first-$n"; done
start edit red 'echo 1 >>src/edited'
await 60 is_checking edit
start add red 'mkdir -p src/new/deep; echo 1 >src/new/deep/file; ln -s edited src/link'
start remove red 'rm src/old/file'
start mode red 'chmod +x src/mode'
for id in add remove mode; do within 5 is_checking $id; done
open_gate
landed_at_once edit add remove mode
[ "$(cat {add,remove,mode}.log | grep -c 'checking ahead')" -ge 2 ] || fail "they were not checked ahead: $(tail {add,remove,mode}.log)"
for id in edit add remove mode; do
	must by export --at "$(receipt $id | jq -r .version)" "at-$id"
	[ "saw $(cd "at-$id" && sh -c "$tree")" = "$(grep ^saw "$id.log" | tail -n 1)" ] || fail "the check of $id did not see what landed"
done
