#!/usr/bin/env bash
# An agent opens a count once. In each round it reads that descriptor, renames the sum over the file, and submits. A rival raises the count
# during the first round, when the descriptor's file has no name any more. The rival's increment must not be lost.
#   (none)    it loops on `branchyard submit`
#   restart   it loops on submit_or_restart
#   other     the rival changes another file that it has read, and then its descriptor must cost no further attempt
# Breaks, if it fails: docs/agents.md, "Nothing commits on an old file untold".
# Other cases: restart other
. "$(dirname "$0")/../lib.sh"
command -v python3 >/dev/null || exit 2
up
land 'echo 0 >n; echo 0 >other'
by run -- python3 -Bc "import os, subprocess, time
import branchyard
branch = branchyard.Branch(); branch.expect_repair()
fd = os.open('n', os.O_RDONLY); open('other').read()
while True:
    with open('n.new', 'w') as file: print(int(os.pread(fd, 9, 0)) + 1, file=file)
    os.rename('n.new', 'n'); os.pread(fd, 9, 0); open('/cache/ready', 'w').close()
    while not os.path.exists('/cache/go'): time.sleep(0.05)
    branch.submit_or_restart() if '${CASE:-}' == 'restart' else subprocess.run(['branchyard', 'submit'])" >said 2>&1 &
await 60 by run -- test -e /cache/ready
want=11
if [ "${CASE:-}" = other ]; then want=1; land 'echo 10 >other'; else land 'echo 10 >n'; fi
land 'touch /cache/go'
wait $! || { cat said; fail "the run did not land"; }
[ "$(by cat n)" = $want ] || { cat said; fail "the count is $(by cat n), and not $want"; }
[ "${CASE:-}" != other ] || grep -q 'after 2 attempts' said || { cat said; fail "a file that nobody changed cost an attempt"; }
