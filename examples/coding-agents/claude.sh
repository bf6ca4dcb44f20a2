#!/bin/sh
# Runs Claude Code on a task, and tells it of other runs' commits and of failed checks. See docs/coding-agents.md.
#
#   branchyard run --tenant coders -- sh -c "$(cat claude.sh)" claude 'Fix the parser, and commit.'
set -e
export CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1 DISABLE_AUTOUPDATER=1
hooks='{"hooks": {"PostToolBatch": [{"hooks": [{"type": "command", "command": "branchyard refresh --hook", "timeout": 3600}]}]}}'

claude() {
	/usr/local/lib/coding-agents/bin/claude --print --settings "$hooks" --allowedTools Grep,Glob --dangerously-skip-permissions "$@"
}
session=$(cat /proc/sys/kernel/random/uuid) # --continue would begin a blank one if this had moved to a work tree
start() { { printf '%s\n' "$1"; cat; } | claude --session-id "$session"; } # news can be too long for an argument
resume() { printf '%s\n' "$1" | claude --resume "$session"; }

preface='Your work has not landed yet. Mend whatever this shows, check that your work still holds, and commit again.
'
news=$(branchyard refresh)
if [ -z "$BRANCHYARD_STALE$BRANCHYARD_CHECK" ]; then
	start "$1${news:+

$preface$news}" # there is news if it starts from a stale snapshot
else
	start "$preface$news" # it is the --repair of an apply, and the report is on standard input
fi
while true; do
	status=0
	news=$(branchyard submit --mend) || status=$? # 6 after a conflict, 7 after a failed check
	[ $status = 6 ] || [ $status = 7 ] || exit $status
	resume "$preface$news"
done
