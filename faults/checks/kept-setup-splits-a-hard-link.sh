#!/bin/bash
# A set-up step makes a hard link in the workspace, or with `mode` a private directory. A check that skips the step must find the same.
# Breaks: docs/checks.md#set-up.
# Other cases: mode
. "$(dirname "$0")/../lib.sh"
up
land 'echo made/ >.gitignore'
step='mkdir made; : >made/a; ln made/a made/b' check='echo more >>made/a; test -s made/b'
[ "${CASE:-}" != mode ] || step='mkdir -m 700 made' check='stat -c %a made | grep -x 700'
must by tenant set t --check-setup "$step" --required-check "$check"
must by run --tenant t -- sh -c 'echo 1 >notes'
by run --tenant t -- sh -c 'echo 2 >notes' || fail "the check passed after the step, and failed on its kept result"
