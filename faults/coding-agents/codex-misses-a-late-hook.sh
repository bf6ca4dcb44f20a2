#!/bin/bash
# A coding agent commits only once its model has been given each change to what it read. Instead, if a command of Codex's
# outlasts the time that the model waits for it, and ends while the model writes its last answer, the hook refreshes and
# Codex never sends that text. The run commits stale work, and without an edit that the refresh dropped.
# Breaks: S21, "pass diffs to the model and resume the conversation after conflicts".
# Cause (read): refreshAsHook in internal/cli/hook.go acknowledges once it has printed, and exits 0. codex.sh takes that for
# delivery, though no request to the model need follow a PostToolUse hook.
# Repeats: 3 of 3, with Codex 0.182.0, installed as docs/coding-agents.md says. CONTROL=1 has the model wait for the command.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
must test -x /usr/local/lib/coding-agents/bin/codex
up
mkdir bin; ln -s "$BY" bin/branchyard
patience_ms=500; [ -z "${CONTROL:-}" ] || patience_ms=30000
PATH=$T/bin:$PATH PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python:$SRC/examples/coding-agents \
	timeout 200 python3 "$LIB/late_hook.py" $patience_ms
case $? in
0) ;;
3) fail "the run committed, and no request to the model had the rival's changes" ;;
*) exit 2 ;;
esac
