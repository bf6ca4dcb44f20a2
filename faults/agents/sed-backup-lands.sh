#!/usr/bin/env bash
# `sed -i.bak` lands its backup though .gitignore ignores it, and git would leave it out. CONTROL=1 makes the backup with cp.
. "$(dirname "$0")/../lib.sh"
up
land 'echo "*.bak" > .gitignore; echo old > f'
if [ -n "${CONTROL:-}" ]; then land 'cp f f.bak; sed -i s/old/new/ f'; else land 'sed -i.bak s/old/new/ f'; fi
! by cat f.bak >/dev/null 2>&1 || fail "the ignored f.bak was committed"
