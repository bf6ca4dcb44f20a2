#!/usr/bin/env bash
# `diff` prints a git patch. Where a file becomes a link, `git apply` refuses it. CONTROL=1 rewrites the file.
. "$(dirname "$0")/../lib.sh"
up
land 'echo one > f'
must by export out; must git init out
change='rm f; ln -s target f'; [ -z "${CONTROL:-}" ] || change='echo two > f'
must by run --id change -- sh -c "$change"
by diff change | git -C out apply || fail "git cannot apply the diff"
