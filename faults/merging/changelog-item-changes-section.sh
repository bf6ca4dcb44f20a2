#!/bin/bash
# Under `changelog`, an item never ends up under another heading than the one that it was written under.
# One changelog has a part for each of two packages, and each part has an "Unreleased". One run releases the server,
# while another adds an item under the server's "Unreleased".
# Should: a conflict, or the item stays with the server. Does: both land, and the item is under the CLIENT's "Unreleased".
# CONTROL=1 gives the two headings different words.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
second=Unreleased; [ -z "${CONTROL:-}" ] || second=Upcoming
put CHANGELOG.md <<END
# Server

## Unreleased

### Fixed

- server: fix the parser

# Client

## $second

### Fixed

- client: fix the colours
END
suggested
race "sed -i '/fix the parser/a - server: fix a crash' CHANGELOG.md" "sed -i '0,/Unreleased/s//1.1.0/' CHANGELOG.md" || { echo conflict; exit 0; }
by cat CHANGELOG.md
! by cat CHANGELOG.md | sed -n '/^# Client/,$p' | grep -q 'server: fix a crash' || fail "the server's item was moved into the client's part"
