#!/bin/bash
# An open branch's scratch files last between commands. In a tenant with a required check, a conflict instead puts /tmp and
# $HOME back as they were when the branch last moved (or at the snapshot that it was opened from), and says nothing.
# Commands then read old content as if it were current, and here that commits. A branch that never moved finds them empty.
# Breaks: N6, "Processes and scratch last between commands"; docs/open-branches.md lets a check lose only processes.
# Cause (read): serve in internal/worker/openbranch/link.go unpacks session.start.scratch into every later sandbox.
# Repeats: 3 of 3. CONTROL=1 leaves out the SIGTERM.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
must by tenant set red --required-check true
land 'echo first >notes'
id=$(by branch open --tenant red) || exit 2
must inside "$id" 'echo draft >~/line'
[ -n "${CONTROL:-}" ] || must stop_worker_of "$id"
must inside "$id" 'echo final >~/line; cat ~/line >>notes'
land 'echo rival >notes'
by branch commit "$id"
[ $? = 6 ] || exit 2
inside "$id" 'branchyard refresh >/dev/null; test -e ~/line || echo final >~/line; cat ~/line >>notes' || exit 2
must by branch commit "$id"
by cat notes
! by cat notes | grep -q draft || fail "a file in \$HOME silently went back to older content, which was committed"
