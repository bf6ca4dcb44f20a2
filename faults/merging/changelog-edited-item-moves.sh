#!/bin/bash
# `changelog` keeps items in commit order. One run corrects the last item of a list, and another adds an item after it.
# Should: the corrected item stays where it was, or the two conflict. Does: it is moved below the newer item, so a numbered list reads 1, 3, 2.
# CONTROL=1 has the correction commit first.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
printf '# Changelog\n\n## Unreleased\n\n1. Stop the server\n2. Migrate the databse\n' | put CHANGELOG.md
suggested
slow='sed -i s/databse/database/ CHANGELOG.md' fast='echo "3. Start the server" >> CHANGELOG.md'
if [ -n "${CONTROL:-}" ]; then race "$fast" "$slow"; else race "$slow" "$fast"; fi || { echo conflict; exit 0; }
by cat CHANGELOG.md
[ "$(by cat CHANGELOG.md | grep -o '^[0-9]' | xargs)" = "1 2 3" ] || fail "the corrected item was moved"
