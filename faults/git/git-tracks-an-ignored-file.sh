#!/usr/bin/env bash
# As in any clone, .gitignore does not apply to a file that git's index has, however it came there, and applies again once it has left.
# CONTROL=1 ignores only the files that must not land.
. "$(dirname "$0")/../lib.sh"
up
lands() { by cat "$1" >/dev/null || fail "$1 was in git's index, and did not land"; }
land 'mkdir old; echo 1 > old/a.pem; echo 2 > b.pem; echo 3 > c.pem'
land "echo '*.key' > .gitignore; [ -n '${CONTROL:-}' ] || printf '*.pem\nbuild/\n' >> .gitignore"
land 'rm b.pem'; land 'git revert --no-edit HEAD'; lands b.pem
land 'rm c.pem'; land 'git checkout HEAD~ -- c.pem'; lands c.pem
land 'git switch -c side; git mv old build; git commit -m Move; git switch main; git switch side; test -z "$(git status -s)"'; lands build/a.pem
land "echo 4 > d.log; git add d.log; [ -n '${CONTROL:-}' ] || echo '*.log' >> .gitignore; git mv d.log e.log; git add -A"; lands e.log
land 'echo 5 > secret; git add secret; git commit -m Oops; echo secret >> .gitignore; git reset origin/main -- secret'
! by cat secret || fail "a file that had left git's index landed, though it is ignored"
