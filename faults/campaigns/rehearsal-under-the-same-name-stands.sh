#!/bin/bash
# A campaign is rehearsed with `campaign start NAME FILE --dry-run`. The user adds a last line, and runs the same command without --dry-run.
# The lines that were rehearsed keep counting as successes, so the new line lands without its predecessor, and `campaign wait` exits 0.
# (With no new line, it says "added 0 runs", and `wait` exits 0 with nothing landed. Python's start_campaign says nothing at all.)
# Right: refuse the file, run the lines, or count their dry runs as failures, as is done if the rehearsal had another name.
# Breaks: docs/campaigns.md, "A dry run succeeds if its agent does, but an earlier one with the same id fails a line that is no dry run".
#   It is what is left of campaigns/rehearsal-stands-for-the-real-run.
# CONTROL=1 leaves out the rehearsal.
. "$(dirname "$0")/../lib.sh"
up
echo '{"id": "api", "command": ["sh", "-c", "echo 2 > api"]}' >runs.jsonl
if [ -z "${CONTROL:-}" ]; then
	must by campaign start upgrade runs.jsonl --dry-run; must timeout 60 "$BY" campaign wait upgrade
fi
echo '{"command": ["sh", "-c", "echo upgraded > notes"], "after": ["api"]}' >>runs.jsonl
by campaign start upgrade runs.jsonl || exit 0
timeout 60 "$BY" campaign wait upgrade; code=$?
by cat api && exit 0
! by cat notes || fail "the dependent landed, its predecessor never did, and wait exited $code"
[ $code != 0 ] || fail "wait exited 0 though nothing landed"
