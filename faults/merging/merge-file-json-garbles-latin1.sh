#!/usr/bin/env bash
# `merge-file --json` of a changelog in Latin-1 says "merged": true, and gives a "content" in which each such byte has become U+FFFD. A script that saves it ruins the file.
# It should give the exact bytes in another field, as `cat --json` does, or fail.
# Breaks: docs/merging.md, "Untouched bytes stay as they are".
# Cause (read): cli/mergefile.go, `run`, sets result["content"] = string(merged), and not through `withContent`.
# Repeats: 3 of 3. CONTROL=1 has UTF-8.
. "$(dirname "$0")/../lib.sh"
name=$'Ren\xe9'; [ -z "${CONTROL:-}" ] || name=$'Ren\xc3\xa9'
printf '## Unreleased\n\n- Thanks to %s\n' "$name" >base
{ cat base; echo '- Ours'; } >ours; { cat base; echo '- Theirs'; } >theirs
by merge-file --json --as CHANGELOG.md base ours theirs >result || { echo refused; exit 0; }
! jq -e '.content // "" | contains("\ufffd")' result >/dev/null || fail "the merged content is $(jq -a .content result)"
