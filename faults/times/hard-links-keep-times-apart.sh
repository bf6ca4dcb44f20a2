#!/usr/bin/env bash
# A hard link leaves its source's time alone, and yet a path never shows two files of one import at the same time.
# The path gets them by ln, a rename or a moved folder, in one run or several, and after a commit has deleted its own file.
# Breaks: docs/sandbox.md, "Different content at a path has a different time". CONTROL=1 copies.
. "$(dirname "$0")/../lib.sh"
up
mkdir -p files/d; for name in a b c e d/f; do echo "${name#*/}" >files/$name; done; echo longer >files/g; touch -d 2020-01-01 files/* files/d/f
must by import files
link='ln -f'; [ -z "${CONTROL:-}" ] || link='cp'
# shows PATH SCRIPT... runs each script in a dry run of its own, and wants a new time at each call of "look".
shows() {
	local path=$1 script; shift
	for script; do
		by run --dry-run -- sh -ec "look() { stat -c '$path %y' $path; }; $script" >>shown 2>must.log || { cat must.log; exit 2; }
	done
	[ -z "$(sort shown | uniq -d)" ] || fail "other content had the same time: $(sort shown | uniq -d)"
}
shows a "look; for f in b c e g; do $link \$f a; look; done"
shows new "$link b new; look" "$link c new; look" "$link g new; look" "mv e new; look" "$link a x; mv x new; look"
shows d/f look "mkdir n; $link b n/f; rm -r d; mv n d; look" "rm d/f; $link c x; $link x d/f; rm c; look"
shows e look
land 'rm e'
shows e "$link b e; look"
must by run --dry-run -- sh -ec "mkdir copy; $link d/f copy; $link c one; mv one two; $link two three; stat -c %y b c d/f | uniq | wc -l"
grep -qx 1 must.log || fail "a link moved its source"
