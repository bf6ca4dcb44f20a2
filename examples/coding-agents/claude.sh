#!/bin/sh
# Runs Claude Code on a task, and keeps it up to date with other runs' commits. See docs/coding-agents.md.
#
#   branchyard run --tenant coders -- sh -c "$(cat claude.sh)" claude 'Fix the parser, and commit.'
set -e
export CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1 DISABLE_AUTOUPDATER=1
hooks='{"hooks": {"PostToolBatch": [{"hooks": [{"type": "command", "command": "branchyard refresh --hook", "timeout": 3600}]}]}}'

claude() {
	/usr/local/lib/coding-agents/bin/claude --print --settings "$hooks" --allowedTools Grep,Glob --dangerously-skip-permissions "$@"
}
start() { { printf '%s\n' "$1"; cat; } | claude; } # news can be too long for an argument
resume() { printf '%s\n' "$1" | claude --continue; }

# A check ends the sandbox, so the conversation is kept where a repair finds it: new files under .git never land.
saved=/workspace/.git/conversation.tar
preface='Other agents have committed these changes. Check that your work still holds, and commit again.
'
news=$(branchyard refresh)
if [ -z "$BRANCHYARD_STALE" ]; then
	start "$1${news:+

$preface$news}" # there is news if it starts from a stale snapshot
elif [ -f $saved ]; then
	tar -xf $saved -C ~
	resume "$preface$news"
else
	start "$preface$news" # it is repairing an apply, which keeps no scratch
fi
mkdir -p "${saved%/*}"
while true; do
	tar -cf $saved -C ~ .claude/projects
	status=0
	news=$(branchyard submit) || status=$?
	[ $status = 6 ] || exit $status
	resume "$preface$news"
done
