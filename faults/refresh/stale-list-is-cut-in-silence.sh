#!/usr/bin/env bash
# $BRANCHYARD_STALE should list the stale paths. Past 64 KiB (some 1,000 ordinary paths) it just ends, with no sign, and no page says so.
# A repair that regenerates each listed file's output, and then lints the folder, has "looked at" all of them. The run commits with the other outputs stale.
# Breaks: S8; docs/agents.md#repair, "`$BRANCHYARD_STALE` lists the stale paths, one to a line". docs/limits.md has no such limit.
# Cause: internal/worker/lifecycle/repair.go, staleVariableSize (read).
# Repeats: 3 of 3. CONTROL=1 has shorter names.
. "$(dirname "$0")/../lib.sh"
up
name=$(printf 'n%.0s' $(seq 100)); [ -z "${CONTROL:-}" ] || name=n
land "mkdir src; for i in \$(seq 800); do echo old > src/$name\$i; done"
# shellcheck disable=SC2016
must by branch open --id mine --repair 'cp $BRANCHYARD_STALE out/ && cat src/* > /dev/null'
must by branch exec mine -- cp -r src out
land "for f in src/*; do echo new > \$f; done"
by branch commit mine >/dev/null 2>&1; case $? in 0) ;; 1 | 6) exit 0 ;; *) exit 2 ;; esac
must by export landed
stale=$(grep -l old landed/out/* | wc -l)
[ "$stale" = 0 ] || fail "the run committed with $stale of 800 outputs made from the old sources"
