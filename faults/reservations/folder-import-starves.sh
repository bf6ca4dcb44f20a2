#!/usr/bin/env bash
# Short runs keep appending to one file of a plain folder that is being imported.
# Should happen: the import lands by its sixth try, as a long run does beside short ones.
# Does happen: every try ends in a conflict.
# Cause: a folder has no base to merge from, and an import replaces no commit that landed after it began. See client/importretry.go.
# It passes if the writer pauses for a whole try. CONTROL=1 has it write another file.
. "$(dirname "$0")/../lib.sh"
up
mkdir tree; seq 5 >tree/CHANGES; must by import tree
seq 5000 | split -l 1 -a 4 - tree/f
sed -i 1s/1/imported/ tree/CHANGES
hot=CHANGES; [ -z "${CONTROL:-}" ] || hot=elsewhere
must by append $hot first
(until [ -e stop ]; do by append $hot line; done >/dev/null 2>&1) & writer=$!
for _ in $(seq 6); do by import tree >import.log 2>&1 && { touch landed; break; }; done
touch stop; wait $writer
[ -e landed ] || fail "six imports in a row lost: $(tail -n 1 import.log)"
echo ok
