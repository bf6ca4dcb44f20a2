#!/bin/sh
# Runs Claude Code on a task. See docs/coding-agents.md.
#
#   branchyard run --tenant coders -- sh -c "$(cat claude.sh)" claude 'Fix the parser, and commit.'
export CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1 DISABLE_AUTOUPDATER=1
exec /usr/local/lib/coding-agents/bin/claude --print --allowedTools Grep,Glob --dangerously-skip-permissions -- "$1"
