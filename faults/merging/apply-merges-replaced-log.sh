#!/bin/bash
# Under `append`, any change but adding to the end replaces the file, and conflicts with any concurrent change.
# `apply` lands a file only if it is as the run found it, or merges under its rule.
# A dry run compresses a log in place, or rewrites it with no final line feed. Somebody appends a line. Then `apply`.
# Should: abort with a conflict, as the same agent does when it is not a dry run.
# Does: commits the replacement with the appended line stuck on its end: two records glued into one, or a gzip file with garbage.
# CONTROL=1 makes the same change in a branch that commits itself.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
rule '*.log' append
bad=
try() {
	printf 'id=1 ok\nid=2 debug\nid=3 ok\n' | put $1
	if [ -n "${CONTROL:-}" ]; then
		race "$2" "branchyard append $1 'id=4 ok'" || { echo "$1: conflict"; return; }
	else
		must by run --dry-run --id "dry-$1" -- sh -ec "$2"
		must by append $1 'id=4 ok'
		by apply "dry-$1" >/dev/null 2>&1 || { echo "$1: refused"; return; }
	fi
	echo "$1: landed as"; by cat $1 | cat -v; bad="$bad $1"
}
try filtered.log 'kept=$(grep -v debug filtered.log); printf %s "$kept" > filtered.log'
try zipped.log 'gzip -n < zipped.log > /tmp/z; cat /tmp/z > zipped.log'
[ -z "$bad" ] || fail "a replacement was merged with a concurrent append in:$bad"
