#!/bin/bash
# Promised: and docs/agents.md#typed-calls: `set_entry` conflicts with a change to that entry, and `set_line` with a change to the numbering.
# A run sets owner=red (which it already is) and then adds a line to the file in the mount. Meanwhile another run sets owner=blue.
# Should: the first run conflicts, or commits later and leaves owner=red. Does: it commits later, and owner=blue.
# Likewise a `set_line` of line 4 commits on line 3, after a concurrent removal of the first line.
# CONTROL=1 makes the second change with a typed call too.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up; with_call
printf '[[merge]]\npath = "settings"\nrule = "keys"\n[[merge]]\npath = "table"\nrule = "lines"\n' >policy.toml; must by policy set policy.toml
printf 'a=1\nowner=red\n' | put settings; seq 0 9 | put table
more='echo z=1 >> settings' last='echo 10 >> table'
[ -z "${CONTROL:-}" ] || more="$CALL set_entry settings z 1" last="$CALL set_line table 9 10"
bad=
if race "$CALL set_entry settings owner red; $more" "$CALL set_entry settings owner blue"; then
	by cat settings; by cat settings | grep -qx owner=red || bad="$bad; the last commit set owner=red, and the file has $(by cat settings | grep owner)"
fi
if race "$CALL set_line table 4 four; $last" "sed -i 1d table"; then
	by cat table | xargs; [ "$(by cat table | sed -n 5p)" = four ] || bad="$bad; the last commit set line 4, and line 4 is $(by cat table | sed -n 5p)"
fi
[ -z "$bad" ] || fail "${bad#; }"
