#!/bin/bash
# When a refresh drops a coding agent's edit, the model must hear of that. Instead, if a rival has changed some hundreds
# of files that the agent read, the hook's text is longer than either agent passes on. Claude Code gives the model its
# first 2 KB and a file's name, and Codex cuts out its middle. The line about the dropped edit is not among what is left,
# the refresh counts as read, and the run commits the rest of its work without that edit.
# Breaks: S21, "pass diffs to the model"; docs/coding-agents.md, "each is told when another changes what it looked at".
# Cause (read): Summarize in agent/refresh.go has no bound on its list of paths, which then leaves no room for a dropped
# edit's diff, and lists that path among the others. refreshAsHook in internal/cli/hook.go acknowledges all of it.
# Repeats: 3 of 3, with Claude Code 2.1.361 and Codex 0.182.0, installed as docs/coding-agents.md says.
# CONTROL=1 has 30 files in place of 300.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
must test -x /usr/local/lib/coding-agents/bin/claude -a -x /usr/local/lib/coding-agents/bin/codex
up
mkdir bin; ln -s "$BY" bin/branchyard
count=300; [ -z "${CONTROL:-}" ] || count=30
PATH=$T/bin:$PATH PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python:$SRC/examples/coding-agents \
	timeout 200 python3 "$LIB/long_news.py" $count claude codex
case $? in
0) ;;
3) fail "a run committed without its edit, and no request to the model said that the edit was dropped" ;;
*) exit 2 ;;
esac
