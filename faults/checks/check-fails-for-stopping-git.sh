#!/usr/bin/env bash
# A check that passes in a fresh checkout should pass. One that keeps a `git cat-file --batch` helper, gets every answer, and then stops it with
# SIGTERM, as git libraries do, ends check_failed ("got no answer from git cat-file"). So no run of that tenant can land.
# Breaks: S15; G8, which fails a check only "if git gives up on a question".
# Cause: internal/worker/sandbox/gitshim/worker.go, isFatal (read): any signal but SIGPIPE counts, even one that the caller sent to an idle git.
# Repeats: 3 of 3. CONTROL=1 closes the helper's input instead.
. "$(dirname "$0")/../lib.sh"
up
stop='git.terminate()'; [ -z "${CONTROL:-}" ] || stop='git.stdin.close()'
mkdir files; cat >files/check.py <<END
import subprocess
git = subprocess.Popen(["git", "cat-file", "--batch-check"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
git.stdin.write(b"HEAD\n")
assert b" commit " in git.stdout.readline()
$stop
git.wait()
END
must by import files
must by tenant set default --required-check 'python3 check.py'
by run -- sh -c 'echo x > f' || fail "a check that exited 0, with all its questions answered, failed"
