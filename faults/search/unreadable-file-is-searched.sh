#!/usr/bin/env bash
# Grep -r prints what the real program does. That cannot read a file of mode 000. CONTROL=1: the file can be read.
. "$(dirname "$0")/../lib.sh"
up; land "echo needle >file; chmod $([ -n "${CONTROL:-}" ] && echo 644 || echo 000) file"
answers=$(by run --dry-run -- sh -c 'for grep in grep /usr/bin/grep; do $grep -r needle . 2>/dev/null | wc -l; done' 2>/dev/null | uniq | xargs)
[ "${#answers}" = 1 ] || fail "the sandbox's grep and the real one print $answers lines"
