#!/usr/bin/env bash
# A required check looks for a word, and passes unless it finds it. It has used up its open files, so it finds nothing.
# Should: a check that meets a limit fails. Cause: the kernel keeps no trace of RLIMIT_NOFILE. CONTROL=1 opens only a few.
# With CASE=unused it makes no call on the files that it opens.
# Other cases: unused
. "$(dirname "$0")/../lib.sh"
up
count=20000; [ -z "${CONTROL:-}" ] || count=10
open="open('/dev/null')"; [ -z "${CASE:-}" ] || open="__import__('os').open('/dev/null', 0)"
must by tenant set default --required-check "! python3 -c \"held = [$open for _ in range($count)]; exit('bad' not in open('f').read())\""
! by run -- sh -c 'echo bad >f' >said 2>&1 || fail "the check passed on a file that it could not open"
must grep check_failed said
