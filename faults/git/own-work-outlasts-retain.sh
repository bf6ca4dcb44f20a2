#!/usr/bin/env bash
# The history of a live run is shortened when `retain` collects its older versions. The run's own commit, stash and staged change must outlast that.
# versions below the one that the run holds back from collection.
# Repeats: 5 of 5. CONTROL=1 has the branch first use git after the collection.
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'mkdir app lib; echo base > app/main; echo base > lib/util'
for i in 1 2 3; do land "echo $i >> app/main"; done
for i in $(seq 30); do land "echo $i >> lib/util"; done
open_branch
must x 'echo mine >> app/main; git commit -qam mine; echo stashed >> lib/util; git stash -q; echo 1 > staged; git add staged'
must by retain 10
for i in $(seq 90); do by cat --at 4 app/main >/dev/null 2>&1 || break; sleep 1; done
by cat --at 4 app/main >/dev/null 2>&1 && { echo "SETUP FAILED: nothing was collected"; exit 2; }
x 'git blame app/main && git log --oneline -- app/main' || fail "git blame or git log of a file fails in a live run"
[ "$(x 'git log --format=%s origin/main..; git status --short')" = $'mine\nA  staged' ] || fail "the run's commit or index changed"
x 'git stash pop' || fail "the stash is lost"
must by branch commit "$id"
[ "$(by cat app/main | tail -1) $(by cat lib/util | tail -1) $(by cat staged)" = "mine stashed 1" ] || fail "some work did not land"
