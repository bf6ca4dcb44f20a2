#!/usr/bin/env bash
# Caches take an equal size and time to mean equal content, so two rewrites with different bytes must not get the very same time.
# With CASE=longer they have another size than the old file. CONTROL=1: the file is not rewritten quickly beforehand.
# Other cases: longer
. "$(dirname "$0")/../lib.sh"
up
for n in 1 2 3 4 5; do land "echo $n >file"; [ -z "${CONTROL:-}" ] || sleep 1.2; done
times=$(for n in 6 7; do by run --dry-run -- sh -c "echo ${CASE:-}$n >file; stat -c %.9Y file; sleep 0.1; echo ${CASE:-}0 >file; stat -c %.9Y file" 2>/dev/null; done)
[ "$(sort -u <<<"$times" | wc -l)" = 4 ] || fail "different contents have one size and time: $(xargs <<<"$times")"
