#!/usr/bin/env bash
# A run from a stale snapshot "must refresh or repair before it can land". This snapshot edited a file under a merge rule, and the operator
# then adds a rule for other files. A file that it read changes too. The agent refreshes, and must land. With CASE=repair it has --repair.
# Breaks: docs/snapshots.md#when-the-workspace-has-changed; docs/agents.md#refresh ("is still run again if the merge policy changes").
# With CASE=deaf it does neither, and must not land.
# CONTROL=1 leaves the policy alone.
# Other cases: repair deaf
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
land 'echo start >NEWS; echo one >notes'
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'cat notes; echo work >file; echo entry >>NEWS'
snapshot=$(by branch snapshot "$branch") || exit 2
by branch close "$branch" >/dev/null 2>&1
printf '[[merge]]\npath = "*.other"\nrule = "lines"\n' >>policy.toml
[ -n "${CONTROL:-}" ] || must by policy set policy.toml
land 'echo two >notes'
case ${CASE:-} in
repair) by run --from "$snapshot" --repair 'branchyard refresh' -- true >said 2>&1 ;;
deaf) by run --from "$snapshot" -- true; ! by cat file || fail 'a stale snapshot landed with no refresh'; exit 0 ;;
*) by run --from "$snapshot" -- branchyard refresh >said 2>&1 ;;
esac
[ "$(by cat file 2>/dev/null) $(by cat NEWS | xargs)" = 'work start entry' ] || { cat said; fail "the snapshot's work did not land"; }
