#!/usr/bin/env bash
# A long branch must not starve behind short ones: the sixth attempt cannot lose. So an import must land while
# short runs keep appending to one of its files.
. "$(dirname "$0")/../lib.sh"
up
mkdir tree; python3 -c "
for i in range(20000): open(f'tree/f{i}', 'w').write(f'{i}\n')"
echo imported > tree/CHANGES
hot=CHANGES; [ -z "${CONTROL:-}" ] || hot=elsewhere
(for i in $(seq 20000); do [ -e stop ] && break; by append $hot "line $i"; done >/dev/null 2>&1) & writer=$!
sleep 1; code=1
for try in $(seq 8); do by import tree >import.log 2>&1 && { code=0; break; }; done
touch stop; wait $writer
[ $code = 0 ] || fail "eight imports lost: $(tail -n 1 import.log)"
