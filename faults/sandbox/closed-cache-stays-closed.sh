#!/bin/bash
# A run changes the folder /cache itself: its mode, or its default access list. The tenant's next run must be able to use
# /cache, with what was in it. Every run here has a required check that uses its own /cache.
# Breaks: docs/sandbox.md, "/cache keeps builds warm between runs".
# CONTROL=1 leaves the folder alone.
# Other cases: acl
. "$(dirname "$0")/../lib.sh"
up
use='d=$(mktemp -d /cache/XXXXXX) && echo x >$d/file && cat $d/file'
must by tenant set default --required-check "$use"
land 'echo warm >/cache/warm'
change='os.chmod("/cache", 0)'
[ "${CASE:-}" != acl ] ||
	change='os.setxattr("/cache", "system.posix_acl_default", struct.pack("<I" + "HHi" * 3, 2, 1, 0, -1, 4, 0, -1, 32, 0, -1))'
[ -z "${CONTROL:-}" ] || change=pass
by run -- python3 -c "import os, struct; open('first', 'w'); $change" || fail "the run that changed /cache did not land"
by run -- sh -ec "cp /cache/warm second; $use" || fail "the next run cannot use /cache"
echo ok
