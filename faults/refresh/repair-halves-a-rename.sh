#!/usr/bin/env bash
# A repair drops the write to a rename's stale target, and keeps the removal of its source. The agent redoes the rename, finds nothing to move,
# and commits: the file's content is nowhere. Both halves should stay or go together. CONTROL=1 has the rival change the source.
. "$(dirname "$0")/../lib.sh"
up
land 'echo precious > a; echo old > b'
id=$(by branch open) || exit 2
must by branch exec "$id" -- mv a b
if [ -z "${CONTROL:-}" ]; then land 'echo rival > b'; else land 'echo more >> a'; fi
by branch commit "$id" </dev/null
[ $? = 6 ] || exit 2
by branch exec "$id" -- sh -c 'cat a b; [ ! -e a ] || mv a b' </dev/null
by branch commit "$id"
by export out >/dev/null
grep -rq precious out || fail "the content of a is in no file: $(grep -r . out | xargs)"
