#!/usr/bin/env bash
# R14. Caches take an equal size and time to mean equal content, so two rewrites with different bytes must not get the very same time.
# CONTROL=1 gives them another size than the old file has.
. "$(dirname "$0")/../lib.sh"
up
for n in 1 2 3 4 5; do land "echo $n >file"; done
times=$(for n in 6 7; do by run --dry-run -- sh -c "echo ${CONTROL:-}$n >file; stat -c %.9Y file; sleep 0.1; echo ${CONTROL:-}0 >file; stat -c %.9Y file" 2>/dev/null; done)
[ "$(sort -u <<<"$times" | wc -l)" = 4 ] || fail "different contents have one size and time: $(xargs <<<"$times")"
