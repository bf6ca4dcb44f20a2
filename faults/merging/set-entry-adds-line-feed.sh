#!/bin/bash
# Under `keys`, untouched bytes stay as they are, with their line endings.
# `set_entry` changes the FIRST entry of a CRLF file that has no line ending at its end.
# Should: only that value changes. Does: the last line also gains a bare line feed, so the file has mixed endings.
# CONTROL=1 ends the file with CRLF.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up; with_call
end=; [ -z "${CONTROL:-}" ] || end='\r\n'
printf "a=1\r\nb=2$end" | put settings; rule settings keys
land "$CALL set_entry settings a 5"
by cat settings | od -c
by cat settings | cmp -s - <(printf "a=5\r\nb=2$end") || fail "bytes outside the entry changed"
