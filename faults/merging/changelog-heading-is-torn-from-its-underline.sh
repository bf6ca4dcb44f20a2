#!/usr/bin/env bash
# In a CHANGES.rst whose subsections are underlined with + (or " ' *, which reStructuredText allows too), two runs each add a subsection at the end of
# "Unreleased". Both should be kept, or conflict. The second lands BETWEEN the existing heading "Fixed" and its underline, which ruins that heading
# and puts the old item under the new one.
# CASE=outline: in a GNU NEWS file, a "*** item" that was written under "** Bug fixes" lands under a rival's new "** New features".
# Breaks: docs/merging.md, "changelog reads Markdown, reStructuredText and plain text. An item never ends up under another heading".
# CONTROL=1 underlines with ~, or writes "Bug fixes:" and "- item".
# Other cases: outline
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "CHANGES"\nrule = "changelog"\n' >policy.toml; must by policy set policy.toml
if [ "${CASE:-}" = outline ]; then
	h='** ' c='' i='*** '; [ -z "${CONTROL:-}" ] || h='' c=: i='- '
	base="* Changes in release 1.1\\n\\n${h}Bug fixes$c\\n\\n${i}first\\n\\n* Changes in release 1.0\\n\\n${i}old\\n"
	mine="s/first/&\\n\\n${i}mine/" rival="s/first/&\\n\\n${h}New features$c\\n\\n${i}theirs/" item=mine want='Bug fixes'
else
	u=+++++; [ -z "${CONTROL:-}" ] || u='~~~~~'
	base="Unreleased\\n----------\\n\\nFixed\\n$u\\n\\n- first\\n\\n1.0\\n---\\n\\n- old\\n"
	mine="s/first/&\\n\\nAdded\\n$u\\n\\n- mine/" rival="s/first/&\\n\\nRemoved\\n$u${u:0:2}\\n\\n- theirs/" item=first want=Fixed
fi
land "printf '$base' > CHANGES"
must by branch open --id mine
must by branch exec mine -- sed -i "$mine" CHANGES </dev/null
land "sed -i '$rival' CHANGES"
by branch commit mine; case $? in 0) ;; 6) exit 0 ;; *) exit 2 ;; esac
by cat CHANGES | tee landed
under=$(awk -v item="$item" 'match($0, /Fixed|Added|Removed|Bug fixes|New features/) { h = substr($0, RSTART, RLENGTH) } $0 ~ item { print h }' landed)
[ "$under" = "$want" ] || fail "the item '$item' was written under '$want', and is now under '$under'"
