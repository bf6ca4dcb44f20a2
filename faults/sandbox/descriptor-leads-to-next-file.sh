#!/usr/bin/env bash
# A descriptor of a file that a typed call removed must not lead to the next file at that path. CONTROL=1 removes it in the mount.
. "$(dirname "$0")/../lib.sh"
up; land 'echo old >file'
must by run -- python3 -c '
import branchyard, os, sys
branch, fd = branchyard.Branch(), os.open("file", os.O_RDWR)
(os.remove if sys.argv[1] else branch.remove)("file")
branch.write("file", "new\n")
try: os.pwrite(fd, b"XXX", 0)
except OSError: pass' "${CONTROL:-}"
[ "$(by cat file)" = new ] || fail "a write to the removed file landed in the new one: $(by cat file)"
