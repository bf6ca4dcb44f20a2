#!/usr/bin/env bash
# Under `keys`, two runs that add one setting with different values should conflict. If one writes `timeout=5` and the other `timeout = 60`,
# both commit, and one's value is silently overridden. (`entry` does know that these are one key.)
# CASE=continued: a new setting lands in the middle of a rival's value that is continued with a backslash, which ruins both.
# Breaks: M8; docs/merging.md, `keys` conflicts on "Two changes to one entry", and "A change that the rule does not fully understand replaces the file".
# Cause: internal/workspace/merge/format/keyvalue.go, parseKeyValue (read): a key is every byte before "=", and an entry is one line.
# Repeats: 3 of 3. CONTROL=1 has no spaces, or no continued line.
# Other cases: continued
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "*.properties"\nrule = "keys"\n' >policy.toml; must by policy set policy.toml
land 'echo name=app > app.properties'
if [ "${CASE:-}" = continued ]; then
	mine='pool=2' rival='s/$/,\\\nssl=true/'; [ -z "${CONTROL:-}" ] || rival='s/$/,ssl=true/'
else
	mine='timeout = 60' rival='s/$/\ntimeout=5/'; [ -z "${CONTROL:-}" ] || mine='timeout=60'
fi
must by branch open --id mine
must by branch exec mine -- sed -i "s/\$/\\n$mine/" app.properties
land "sed -i '$rival' app.properties"
by branch commit mine; case $? in 0) ;; 6) exit 0 ;; *) exit 2 ;; esac
by cat app.properties | tee landed
[ "$(grep -c '^timeout' landed)" -le 1 ] || fail "both runs set timeout, and both committed"
! grep -A1 '[\]$' landed | grep -q pool || fail "pool=2 became part of the rival's value"
