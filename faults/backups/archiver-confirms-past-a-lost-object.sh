#!/usr/bin/env bash
# A segment is deleted from the middle of an archive while its archiver runs.
# Should: it names the object and writes a new base, and what it confirms afterwards can be restored.
# Did: it went on confirming, and a restore refused the missing object by name. It looked only for its base.
. "$(dirname "$0")/../lib.sh"
. "$LIB/archive.sh"
up
start_archiver
edit() { land "echo $1 >file"; archived; }
edit 1; edit 2
segments=(archive/*/log/*/*-*.????????????) # the last of these follows the base, however late that began
edit 3
must rm "${segments[-1]}"
within 90 awk '/wrote a base/ { n++ } END { exit n < 2 }' archiver.log || fail "it writes no new base: $(cat archiver.log)"
grep -qF "${segments[-1]} is missing" archiver.log || fail "it does not name ${segments[-1]}: $(cat archiver.log)"
edit 4
lose_everything
up
by restore --from "$URL" >restore.log 2>&1 || fail "a confirmed version cannot be restored: $(cat restore.log)"
[ "$(by cat file)" = 4 ] || fail "the restored file has $(by cat file)"
