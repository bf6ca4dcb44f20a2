#!/usr/bin/env bash
# An item should never end up under another heading than it was written under. A heading that is indented counts as an item, as the groups of
# a Perl `Changes` file and the authors of debian/changelog are. So a fix lands under a rival's new "[Incompatible Changes]".
# CASE=release: a Markdown heading with a leading space sweeps an unreleased item into a release.
# CASE=comment: an item lands inside a rival's new <!-- comment -->, where no reader sees it.
# Breaks: M7; docs/merging.md, "An item never ends up under another heading than the one that it was written under".
# Cause: internal/workspace/merge/format/changelog.go (read): heading returns 0 for any line that starts with a space, and
#   itemLength knows no block but ```, so "<!--" joins the item above it and the next item starts inside the comment.
# Repeats: 3 of 3. CONTROL=1 puts the headings at the margin, or has a comment of one line.
# Other cases: release comment
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "Changes"\nrule = "changelog"\n' >policy.toml; must by policy set policy.toml
pad=' '; [ -z "${CONTROL:-}" ] || pad=
case ${CASE:-} in
release)
	base='## Unreleased\n\n- first\n\n## 1.0\n\n- old\n' want='## Unreleased'
	rival="s/^## Unreleased/&\\n\\n$pad## 1.1/" ;;
comment)
	base='## Unreleased\n\n- first\n\n## 1.0\n\n- old\n' want='## Unreleased'
	rival='s/^- first/&\n<!--\n- not public yet\n-->/'
	[ -z "${CONTROL:-}" ] || rival='s/^- first/&\n<!-- not public yet -->/' ;;
*)
	base="1.1 Not released\\n${pad}[Bug Fixes]\\n$pad- first\\n\\n1.0 2026-01-01\\n$pad- old\\n" want="${pad}[Bug Fixes]"
	rival="s/- first/&\\n\\n${pad}[Incompatible Changes]\\n$pad- dropped foo/" ;;
esac
land "printf '$base' > Changes"
earlier=$rival later='s/^\( *\)- first/&\n\1- my fix/'
[ "${CASE:-}" != comment ] || earlier=$later later=$rival
must by branch open --id mine
must by branch exec mine -- sed -i "$later" Changes
land "sed -i '$earlier' Changes"
by branch commit mine; case $? in 0) ;; 6) exit 0 ;; *) exit 2 ;; esac
by cat Changes | tee landed
under=$(awk '/^ *(\[|##)/ { h = $0 } /^<!--$/ { c = 1 } /^-->/ { c = 0 } /my fix/ { print c ? "a comment" : h }' landed)
[ "$under" = "$want" ] || fail "the item was written under '$want', and landed in '$under'"
