#!/bin/bash
# Outside a run, `append PATH TEXT` is a commit of its own. If .gitignore matches a new PATH, it exits 0, prints nothing and makes an empty
# commit: every line is lost. It should land the line, or say that it did not. (`run` prints the ignored paths; here only --json does.)
# Breaks: S18, B9; docs/agents.md, "Outside a run, each of their changes is a commit of its own".
# Cause (read): Job.effect in internal/worker/builtin/builtin.go makes the file as scratch, which means nothing with no sandbox, and
# head.commit in internal/cli/head.go hides a committed receipt, with its ignored_paths.
# Repeats: 3 of 3. CONTROL=1 has no .gitignore.
. "$(dirname "$0")/../lib.sh"
up
[ -n "${CONTROL:-}" ] || land 'echo "*.log" >.gitignore'
said=$(by append audit.log 'release approved' 2>&1) || exit 0
[[ $said = *audit.log* ]] || by cat audit.log || fail "append exited 0 and said nothing, and the line is nowhere"
