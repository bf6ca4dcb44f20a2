#!/bin/bash
# A file's change time (ctime) moves on at every change, and no program can set it. Tools use it to notice a file that was
# replaced by one of the same size and date, as happens with archives that give every file a fixed date.
# An agent keeps a repository of its own in an ignored folder, copies release 2.0.0 over 1.0.0 with `cp -p`, and commits it there.
# Git must see the change, so that the file which the agent takes from that repository says 2.0.0. A chmod, a link and a rename move it too.
# CONTROL=1 keeps that repository in /tmp.
. "$(dirname "$0")/../lib.sh"
up
land 'echo /build/ >.gitignore'
place=/workspace/build/mirror; [ -z "${CONTROL:-}" ] || place=/tmp/mirror
land "
	mkdir -p $place; cd $place; git init -q
	for version in 1.0.0 2.0.0; do
		echo \$version >/tmp/VERSION; touch -d 2000-01-01 /tmp/VERSION
		cp -p /tmp/VERSION .; git add -A; git commit -q --allow-empty -m \$version; sleep 1.2
	done
	git show HEAD:VERSION >/workspace/packaged"
[ "$(by cat packaged)" = 2.0.0 ] || fail "git missed the new release, and $(by cat packaged) landed"
# shellcheck disable=SC2016
by run -- bash -ec '
	before=$(stat -c %.9Z packaged | tr -d .)
	for change in "chmod 600 packaged" "touch -d 2000-01-01 packaged" "ln packaged other" "mv packaged moved; mv moved packaged" "rm other" "touch -d 2099-01-01 packaged"; do
		eval "$change"; after=$(stat -c %.9Z packaged | tr -d .)
		((before < after && after <= $(date +%s%N))) || { echo "$change moved the change time from $before to $after"; exit 1; }
		before=$after
	done' >run.log 2>&1 || fail "$(cat run.log)"
