#!/usr/bin/env bash
# Two new releases are sorted by version, whichever commits first, also where versions have leading zeros. CONTROL=1: they have none.
. "$(dirname "$0")/../lib.sh"
zero=0; [ -z "${CONTROL:-}" ] || zero=
printf '## 24.%s1\n\n- a\n' "$zero" >base
for month in 4 7; do printf '## 24.%s\n\n- %s\n\n' "$zero$month" $month | cat - base >$month; done
for sides in '4 7' '7 4'; do
	order=$(by merge-file --as CHANGELOG.md base $sides | grep '^##' | tr -d '#0\n')
	[ "$order" = " 24.7 24.4 24.1" ] || fail "the releases are in the order$order"
done
