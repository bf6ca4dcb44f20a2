#!/bin/bash
# A campaign starts its runs in the order of its file. On a worker with one sandbox, where that order can be seen exactly, they start shuffled.
# Breaks: U7 (docs/campaigns.md, "each starts its runs in the order of the file").
# Cause: internal/gateway/queue/dispatch.go, launch (read): a window of runs is handed to one goroutine each, and those race to the worker.
# Repeats: 3 of 3. CONTROL=1 adds --parallel 1, so that the window holds one run.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
for round in 1 2 3; do
	for i in $(seq 8); do echo "{\"command\": [\"sh\", \"-c\", \"date +%s%N > started-$round-$i; sleep 0.3\"]}"; done >runs.jsonl
	must by campaign start steps-$round runs.jsonl ${CONTROL:+--parallel 1}
	must timeout 60 "$BY" campaign wait steps-$round
	order=$(for i in $(seq 8); do echo "$(by cat started-$round-$i) $i"; done | sort -n | cut -d' ' -f2 | xargs)
	[ "$order" = "1 2 3 4 5 6 7 8" ] || fail "the lines started in the order $order"
done
echo ok
