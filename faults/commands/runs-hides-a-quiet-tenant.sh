#!/bin/bash
# Takes: 50 s
# `runs --tenant T` should list T's last runs, or say that it did not look further back. Instead it prints an empty
# table and exits 0 once 65,536 versions have landed since. At 4,000 commits a second that takes 16 seconds.
# Breaks: `runs --help`, "recently ended runs". docs/limits.md gives the bound for one page of ListRuns, and says that `next` leads on.
# Cause (read): newRuns in internal/cli/runs.go asks for one page and ignores Next.
# Repeats: 2 of 2. CONTROL=1 lands 1,000 commits in place of 70,000.
source "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --allow-inline
must by tenant set quiet
by run --tenant quiet --id the-failed-run -- false >/dev/null 2>&1
count=70000; [ -z "${CONTROL:-}" ] || count=1000
{
	echo '{"format":"agent-trace/1","seed":1,"duration_ms":'$((count / 2 + 1))',"timeout_ms":60000,"tenants":[{"id":"busy","weight":1}],"trees":[],"files":[{"path":"a","text":""}],"merge":[]}'
	seq "$count" | awk '{ printf "{\"id\":\"r%d\",\"tenant\":\"busy\",\"at_ms\":%d,\"steps\":[{\"op\":\"incr\",\"key\":\"n\",\"by\":1}]}\n", $1, $1 / 2 }'
} >trace.jsonl
by bench --trace trace.jsonl --agents inline >bench.log 2>&1
[ "$(by status --json | jq .head)" -ge $((count * 19 / 20)) ] || { cat bench.log; echo "SETUP FAILED: too few commits"; exit 2; }
must by receipt --json the-failed-run
by runs --tenant quiet >out 2>err
grep -q the-failed-run out || [ -s err ] || fail "runs --tenant quiet lists nothing, and gives no notice"
echo ok
