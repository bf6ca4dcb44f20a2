#!/usr/bin/env bash
# A long branch must not starve behind short ones. So an import that can merge must land, at the first command, while short runs
# keep appending to one of its files. It keeps every line of theirs.
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
up
must git init tree; seq 5 >tree/CHANGES; commit tree start; must by import tree
python3 -c "
for i in range(20000): open(f'tree/f{i}', 'w').write(f'{i}\n')"
sed -i 1s/1/imported/ tree/CHANGES; git -C tree config gc.auto 0; commit tree many
hot=CHANGES; [ -z "${CONTROL:-}" ] || hot=elsewhere
(for i in $(seq 20000); do [ -e stop ] && break; by append $hot "line $i" && echo "line $i" >>appended; done >/dev/null 2>&1) & writer=$!
sleep 1
by import tree --merge-lines >import.log 2>&1; code=$?
touch stop; wait $writer
[ $code = 0 ] || fail "the import lost: $(tail -n 1 import.log)"
by cat CHANGES | grep -qx imported || fail "the import's line is missing"
by cat $hot | grep ^line | cmp - appended || fail "the import undid other runs' lines"
