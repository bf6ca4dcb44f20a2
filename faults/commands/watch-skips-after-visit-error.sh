#!/bin/bash
# Go's Watch hands over every commit "with no gap or repeat", and "returns when ctx ends or visit fails".
# If visit returns an error that it got from the client (ErrUnavailable, *RefusedError, *UnknownOutcomeError), Watch takes it for its own,
# swallows it, and resumes after the whole batch: that commit and up to 1,000 behind it are never handed over, and no error is returned.
# Here visit starts a run for each commit, and that run's tenant is paused for a while. CONTROL=1: it is not paused.
. "$(dirname "$0")/../lib.sh"
mkdir mirror; cp "$LIB/watchgap/main.go" "${SRC:?set SRC to the source tree}/go.sum" mirror
{ echo "module mirror"; grep '^go ' "$SRC/go.mod"; echo "require github.com/branchyard/branchyard v0.0.0"; echo "replace github.com/branchyard/branchyard => $(realpath "$SRC")"; } >mirror/go.mod
must go -C mirror build -mod=mod -o ../follow .
up
must by tenant set ci
change() { must by run -m "$1" -- sh -c "mkdir -p src; echo $1 > src/$1"; }
for n in 1 2 3 4 5; do change "c$n"; done
[ "${CONTROL:-}" ] || must by tenant pause ci
./follow >seen 2>errors & follower=$!
[ "${CONTROL:-}" ] || { for _ in $(seq 300); do grep -q returns errors && break; sleep 0.1; done; must by tenant resume ci; }
change last
wait $follower
cat errors; echo "handled:" $(cat seen)
grep -q '^error$' seen || [ "$(xargs <seen)" = "c1 c2 c3 c4 c5 last" ] || fail "Watch left out commits, and returned no error"
