#!/bin/bash
# Under retain, `log DIRECTORY` silently leaves out the oldest kept commit, which plain `log` and `log FILE` list.
# Seen once besides, after the store had collected: `log FILE` called that commit's modification an "add".
# Breaks: C8, B11: a wrong account of history that is kept.
# Cause (read): stepBack in internal/gateway/subtree.go reads version-1, and unlessCollected hides its error. logFile in history.go
# starts from "add", and corrects that only on meeting the file's version before.
# Repeats: 3 of 3. CONTROL=1 keeps all history.
. "$(dirname "$0")/../lib.sh"
up
for i in 1 2 3 4 5 6; do land "mkdir -p dir; echo $i >dir/file"; done
if [ -z "${CONTROL:-}" ]; then
	must by retain 2
	for _ in $(seq 90); do by ls --at 1 >/dev/null 2>&1 || break; sleep 1; done
fi
changes() { by log --json "$@" | jq -c '[.commits[] | {version, kind: .changes[].kind}]'; }
printf 'log:          %s\nlog dir/file: %s\nlog dir:      %s\n' "$(changes)" "$(changes dir/file)" "$(changes dir)"
[[ $(changes) = "$(changes dir/file)" && $(changes) = "$(changes dir)" ]] || fail "the logs differ"
