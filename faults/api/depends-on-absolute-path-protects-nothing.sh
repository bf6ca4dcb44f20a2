#!/bin/bash
# `apply --depends /workspace/api/schema` names the file as the agent saw it, and as `append` takes it in a run. After that file has
# changed, the apply must conflict, or the pattern be refused. Instead it matches nothing, and the stale change lands with no word.
# Breaks: S11, "ends conflict if ... --depends changed". (policy set names a pattern that matches nothing; this does not.)
# Cause (read): Glob in internal/worker/branch/glob.go only trims "./" and "/", and changedMatches (builtin/apply.go) takes no match at
# either version for no change. --reserve has the same patterns. 'api//schema' and '*.go' for nested files should fail alike.
# Repeats: 3 of 3. CONTROL=1 gives the relative path.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir api; echo 1 >api/schema'
must by run --id explore --dry-run -- cp /workspace/api/schema generated
land 'echo 2 >api/schema'
pattern=/workspace/api/schema
[ -z "${CONTROL:-}" ] || pattern=api/schema
! by apply explore --depends $pattern || fail "generated has $(by cat generated), and api/schema $(by cat api/schema)"
