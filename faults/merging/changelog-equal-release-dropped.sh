#!/bin/bash
# Under `changelog`, two runs that add one heading conflict, and equal items are all kept.
# Two runs each upgrade something else, and each release "1.0.1" with the item "Update dependencies".
# Should: the second conflicts (and so releases 1.0.2), or at least both items are kept.
# Does: both commit. The second's whole changelog edit is dropped, and two different commits are release 1.0.1.
# CONTROL=1 words the two items differently.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
printf '# Changelog\n\n## 1.0.0\n\n- First release\n' | put CHANGELOG.md
suggested
release() { echo "echo new > $1; sed -i '2a ## 1.0.1\\n\\n- Update dependencies${CONTROL:+ of $1}\\n' CHANGELOG.md"; }
race "$(release server)" "$(release client)" || { echo conflict; exit 0; }
cat commit.log; by cat CHANGELOG.md
[ "$(by cat CHANGELOG.md | grep -c 'Update dependencies')" = 2 ] || fail "two runs committed an item each, and one item is there"
