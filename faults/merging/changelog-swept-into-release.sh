#!/bin/bash
# Under `changelog`, an item never ends up under another heading than the one it was written under, and it conflicts
# if that heading was renamed or released.
# Should: a run that adds an item under "Unreleased" conflicts with a run that turns "Unreleased" into 1.1.0.
# Does: both land, and the item is listed as part of 1.1.0, which was cut without it, whenever "Unreleased" has a subheading or
# a sentence that looks like a release ("### Dev dependencies", "Requires Python 3.9."), or the file is a GNU NEWS file.
# CONTROL=1 words those lines differently.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
sub='### Dev dependencies' note='Requires Python 3.9 or later.' gnu='* Noteworthy changes in release'
[ -z "${CONTROL:-}" ] || sub='### Dependencies' note='Requires a newer Python.' gnu='# Noteworthy changes in release'
printf '# Changelog\n\n## Unreleased\n\n%s\n\n- Update pytest\n\n### Fixed\n\n- Fix the parser\n\n## 1.0.0\n\n- First release\n' "$sub" | put a/CHANGELOG.md
printf '# Changelog\n\n## Unreleased\n\n%s\n\n### Fixed\n\n- Fix the parser\n\n## 1.0.0\n\n- First release\n' "$note" | put b/CHANGELOG.md
printf '%s Unreleased\n\n** Bug fixes\n\n  - Fix the parser\n\n%s 1.0.0\n\n** New features\n\n  - First release\n' "$gnu" "$gnu" | put c/NEWS
suggested
bad=
for file in a/CHANGELOG.md b/CHANGELOG.md c/NEWS; do
	if race "sed -i 's/^\\(.*\\)Fix the parser/&\\n\\1Fix a crash that 1.1.0 still has/' $file" "sed -i 's/Unreleased/1.1.0/' $file"; then
		echo "--- $file: both landed"; by cat $file
		by cat $file | grep -q Unreleased || bad="$bad $file"
	else
		echo "--- $file: conflict"
	fi
done
[ -z "$bad" ] || fail "an item written under Unreleased is now under 1.1.0 in:$bad"
