#!/bin/bash
# A set-up step moves a file of the workspace into an ignored folder. Such a file lands at its new path, and must do so
# after a check that could skip the step too. It was removed from the old path, and dropped as scratch at the new one.
# Breaks: docs/checks.md#set-up. CONTROL=1 leaves out the first run, whose result is the one that was kept.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir inbox; echo only copy >inbox/a; echo taken/ >.gitignore'
must by tenant set t --check-setup 'mkdir taken; mv inbox/a taken/a' --required-check 'test -e ready'
[ -n "${CONTROL:-}" ] || by run --tenant t -- touch early
must by run --tenant t -- touch ready
[ "$(by cat taken/a)" = 'only copy' ] || fail "the file is not at its new path, and at the old one is: $(by cat inbox/a 2>&1)"
