#!/usr/bin/env bash
# A run adds the subsection "### Python 3.8 is dropped" under "## Unreleased", while a rival renames "Unreleased" to "4.2.0". That should
# conflict, as it does for "### Removed". It merges, and the subsection lands above every release, straight under "# Changelog".
# CASE=sentence: the same for the plain line "Requires Go 1.22.".
# CASE=dev: "#### Dev server", written under "### Fixed", lands under a rival's new "### Security".
# Breaks: docs/merging.md, "An item never ends up under another heading than the one that it was written under", and "conflicts: The heading
#   was renamed, released or removed".
# CONTROL=1 gives the section a title with no such word.
# Other cases: sentence dev
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "CHANGELOG.md"\nrule = "changelog"\n' >policy.toml; must by policy set policy.toml
land "printf '# Changelog\n\n## Unreleased\n\n### Fixed\n\n- first\n\n## 4.1.0\n\n- old\n' > CHANGELOG.md"
rival='s/Unreleased/4.2.0/' parent='^##? ' want='## Unreleased'
case ${CASE:-} in
sentence) title='Requires Go 1.22.' plain='Requires a newer Go.' ;;
dev) title='#### Dev server' plain='#### Server' rival='s/^- first/&\n\n### Security\n\n- theirs/' parent='^##?#? ' want='### Fixed' ;;
*) title='### Python 3.8 is dropped' plain='### Removed' ;;
esac
[ -z "${CONTROL:-}" ] || title=$plain
must by branch open --id mine
must by branch exec mine -- sed -i "s/^- first/&\\n\\n$title\\n\\n- mine/" CHANGELOG.md </dev/null
land "sed -i '$rival' CHANGELOG.md"
by branch commit mine; case $? in 0) ;; 6) exit 0 ;; *) exit 2 ;; esac
by cat CHANGELOG.md | tee landed
under=$(awk -v parent="$parent" '$0 ~ parent { h = $0 } /^- mine/ { print h }' landed)
[ "$under" = "$want" ] || fail "the item was written under '$want', and landed under '$under'"
