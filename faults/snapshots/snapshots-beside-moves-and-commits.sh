#!/usr/bin/env bash
# A snapshot pauses the sandbox, and so do a refresh, a move and a commit with a check. Two callers keep taking snapshots through all three.
# Nothing may hang, and $HOME must be whole afterwards.
# Breaks, if it fails: docs/open-branches.md, a move keeps `$HOME`, and scratch files pass to the repair after a check.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo 0 >count'
id=$(by branch open) || exit 2
must by branch exec "$id" -- sh -ec 'echo mine >~/notes; head -c 5M /dev/urandom >~/weights; echo work >work; sleep 600 <count >/dev/null 2>&1 &'
take() { while [ -e taking ]; do by branch snapshot "$id" --keep /home/agent >>taken 2>>refused; done; }
taken_since() { [ "$(wc -l <taken)" -gt $(($1 + 2)) ]; }
goes_on() { within 60 taken_since "$(wc -l <taken)" || fail "no snapshot is taken after $1: $(tail -n 3 refused)"; }
touch taken taking
take &
take &
goes_on 'the start'
land 'echo 1 >count'
must by branch refresh "$id"
goes_on 'a refresh'
first=$(worker_of "$id")
must by node stop "$first"
goes_on 'a move'
must by tenant set default --required-check true
must by branch exec "$id" -- cat count
land 'echo 2 >count'
by branch commit "$id" >said 2>&1
[ $? = 6 ] || { cat said; fail 'the commit did not conflict'; }
goes_on 'a conflict'
rm taking
wait
[ "$(by branch exec "$id" -- cat /home/agent/notes work | xargs)" = 'mine work' ] || fail 'the branch has lost files'
