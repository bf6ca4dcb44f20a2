#!/usr/bin/env bash
# A program has read two lines of a file. A rival edits the first under the rule `lines`, and the file then gets the rule `append`.
# After a refresh the program must go on at the third line, and not at its old offset in the new bytes.
# Breaks, if it fails: docs/agents.md, a refresh "never changes the bytes behind a descriptor".
. "$(dirname "$0")/../lib.sh"
up
rule() { printf '[[merge]]\npath = "list"\nrule = "%s"\n' "$1" >policy; must by policy set policy; }
land 'seq 5 >list'
rule lines
id=$(by branch open) || exit 2
must by branch exec "$id" -- sh -ec 'exec 3<list; read -r _ <&3; read -r _ <&3
	(until [ -e /tmp/go ]; do sleep 0.01; done; cat <&3 >/tmp/part; mv /tmp/part /tmp/rest) >/dev/null 2>&1 &' </dev/null
land 'sed -i 1s/1/11111/ list'
rule append
must by branch refresh "$id"
rest=$(by branch exec "$id" -- sh -ec 'touch /tmp/go; until [ -e /tmp/rest ]; do sleep 0.01; done; xargs </tmp/rest' </dev/null)
[ "$rest" = '3 4 5' ] || fail "the program went on with '$rest'"
