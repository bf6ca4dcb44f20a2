#!/bin/bash
# A coding agent that starts from a stale snapshot must be told what changed, or else must not land. Instead claude.sh and
# codex.sh refresh, throw the result away, and start the model on its task alone. The run commits a file that was computed
# from old input, and without the snapshot's edit that the refresh dropped. No other run may then land that snapshot.
# Breaks: S21, "pass diffs to the model"; N3; docs/agents.md, "show the output to whatever decides the next step".
# Cause (read): examples/coding-agents/claude.sh and codex.sh run `news=$(branchyard refresh)`, which acknowledges the
# result, and then `start "$1"` without $news unless BRANCHYARD_STALE is set.
# Repeats: 3 of 3 for each script, and also with the real Claude Code and Codex and the mock model. Here a stand-in prints
# all that it is given. CONTROL=1 has the rival commit once the agent has started, so that the hook tells it.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up
stand_in='#!/bin/sh
mkdir -p ~/.claude/projects ~/.codex/sessions
echo "started with: $*"; cat
for turn in 1 2 3 4 5 6; do
	sleep 0.5
	echo "{\"hook_event_name\": \"PostToolUse\"}" | branchyard refresh --hook
done'
has_started() { by logs "$1" 2>&1 | grep -q 'started with'; }
faults=
for name in claude codex; do
	land "mkdir $name; echo number=1 >$name/source; echo first >$name/notes"
	id=$(by branch open) || exit 2
	must inside "$id" "cat $name/source >$name/derived; echo mine >>$name/notes"
	snapshot=$(by branch snapshot "$id") || exit 2
	must by branch close "$id"
	rival="echo number=2 >$name/source; echo rival >>$name/notes"
	[ -n "${CONTROL:-}" ] || land "$rival"
	script='printf "%s\n" "$STAND_IN" >/tmp/agent; chmod +x /tmp/agent
'$(sed "s|/usr/local/lib/coding-agents/bin/$name|/tmp/agent|" "$SRC/examples/coding-agents/$name.sh")
	must by run --id $name --detach --from "$snapshot" -e "STAND_IN=$stand_in" -- sh -c "$script" $name 'Finish the work.'
	[ -z "${CONTROL:-}" ] || { await 30 has_started $name; land "$rival"; }
	outcome=$(by receipt $name --wait --json | jq -r .outcome)
	by logs $name >told 2>&1
	echo "$name: $outcome, source: $(by cat $name/source), derived: $(by cat $name/derived), notes: $(by cat $name/notes | xargs)"
	[ "$outcome" != committed ] || { grep -q number=2 told && grep -q 'was dropped' told; } || faults="$faults $name.sh"
done
[ -z "$faults" ] || fail "stale work landed, and an edit was dropped, with no word to the model:$faults"
