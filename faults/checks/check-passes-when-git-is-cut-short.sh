#!/usr/bin/env bash
# A check should fail if git leaves a question unanswered. `! timeout 1 git diff | grep FIXME` passes when the timeout ends git, and the FIXME lands.
# CASE=unread: a check that has read enough, closes git's output and stops it must still pass.
# Breaks: G8. Release 0.4 failed both checks.
# Cause: internal/worker/sandbox/gitshim/worker.go took every SIGTERM, SIGINT and SIGHUP for a caller that wants no more answers.
# Repeats: 3 of 3. CONTROL=1 lets git finish.
# Other cases: unread
. "$(dirname "$0")/../lib.sh"
up
mkdir files; echo '*.dat diff=slow' >files/.gitattributes; echo ok >files/a.dat
cat >files/check.py <<'END'
import os, subprocess, sys
os.mkfifo("/tmp/busy")
convert = "cat" if "control" in sys.argv else "echo >/tmp/busy; exec 2>&-; while echo; do sleep 0.1; done; cat"
git = subprocess.Popen(["git", "-c", "diff.slow.textconv=" + convert, "diff", "origin/main"], stdout=subprocess.PIPE)
if "control" not in sys.argv:
    open("/tmp/busy").read()
    if "unread" in sys.argv:
        git.stdout.close()
    git.terminate()
git.wait()
sys.exit("unread" not in sys.argv and b"FIXME" in git.stdout.read())
END
must by import files
must by tenant set default --required-check "python3 check.py ${CASE:-} ${CONTROL:+control}"
by run -- sh -c 'echo FIXME > a.dat' >log 2>&1; code=$?
cat log
if [ "${CASE:-}" = unread ]; then
	[ $code = 0 ] || fail "a check failed for stopping a git that it no longer read"
else
	[ $code != 0 ] || fail "the check passed, though git was stopped before it showed the change"
	must grep check_failed log
fi
