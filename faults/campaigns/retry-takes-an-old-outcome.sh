#!/bin/bash
# `campaign retry` queues each failed run again. If any earlier run of the tenant had the id ID.retry1, such as the retry of last night's campaign,
# it starts nothing and silently takes that run's outcome. Here tonight's `build` never runs, yet counts as committed, and its release lands.
# Unlike `start`, `retry` does not say that an earlier run had the id.
# Breaks: U5, U4 (docs/campaigns.md, "queues each run that failed or was killed again").
# Cause: internal/gateway/queue/schedule/control.go, retry (read), counts tries for each campaign from 0, and nothing like checkIDs looks at the new ids.
# Repeats: 3 of 3. CONTROL=1 leaves out the first campaign's retry.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
echo '{"id": "build", "command": ["sh", "-c", "test -e input && echo monday > built"]}' >monday.jsonl
must by campaign start monday monday.jsonl
by campaign wait monday >/dev/null 2>&1
land 'echo 1 > input'
[ -n "${CONTROL:-}" ] || { must by campaign retry monday; must by campaign wait monday; }
must by campaign remove monday

cat >tuesday.jsonl <<'END'
{"id": "build", "command": ["sh", "-c", "echo tuesday > built"]}
{"command": ["sh", "-c", "cp built released"], "after": ["build"]}
END
by campaign start tuesday tuesday.jsonl || { echo "the id was refused"; exit 0; }
by campaign wait tuesday 2>/dev/null && { echo "the line took the outcome that start announced"; exit 0; }
by campaign retry tuesday >retry.log 2>&1 || { echo "the retry was refused"; exit 0; }
! grep -qi 'earlier\|already' retry.log || exit 0
timeout 60 "$BY" campaign wait tuesday >wait.log 2>/dev/null
[ "$(by cat released)" = tuesday ] || fail "after the retry, $(cat wait.log). But the build was not run, and the release has: $(by cat released)"
echo ok
