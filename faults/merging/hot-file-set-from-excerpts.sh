#!/usr/bin/env bash
# A typed call on a large, edited lockfile fetches only its key's line. The run must still land that key and no other change, when it
# later reads the file, refreshes, takes a snapshot or (CASE=checked) is checked,
# after rivals' edits, a collection and a store's restart.
# With CASE=old-store the store is of 0.6, which sends no such excerpt.
# Breaks, if it fails: docs/merging.md, changes to different entries merge.
# Other cases: old-store checked
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
stores=$BY
[ "${CASE:-}" != old-store ] || stores=$(realpath "${BY_06:?set BY_06 to the binary of 0.6}")
must "$stores" up --sequencers 1 --stores 1 --gateways 1 --workers 1
must by node stop worker-1; must by node start worker-1
seq -f 'pkg%06g=0' 40000 >want; put deps.lock <want
rule deps.lock keys; with_call
expect() { sed -i "/^$1=/d" want; echo "$1=$2" >>want; }
set_key() { land "$CALL set_entry deps.lock $1 $2"; expect "$1" "$2"; }
set_key pkg000001 first
[ "${CASE:-}" != checked ] || must by tenant set default --required-check 'grep -qx pkg000001=first deps.lock && grep -qx pkg040000=0 deps.lock'

put agent.py <<'END'
import signal, sys
from branchyard import Branch
way = sys.argv[1]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
with Branch() as branch:
    assert branch.entry("deps.lock", "pkg000001") == "first"
    branch.set_entry("deps.lock", f"pkg030000-{way}", way)
    print("has set", flush=True)
    signal.sigwait([signal.SIGUSR1])
    if way == "read":
        assert f"\npkg030000=0\npkg030000-{way}={way}\n" in open("deps.lock").read()
    elif way == "refresh":
        branch.refresh()
    elif way == "snapshot":
        branch.snapshot()
    branch.set_entry("deps.lock", f"pkg039000-{way}", branch.entry("deps.lock", f"pkg030000-{way}") or "lost")
END
has_set() { by logs "$1" 2>/dev/null | grep -q 'has set'; }
start() {
	by run --id "$1" -- python3 agent.py "$1" "$T" >"$1.log" 2>&1 & pids+=($!)
	await 60 has_set "$1"
	expect "pkg030000-$1" "$1"; expect "pkg039000-$1" "$1"
}
ways=(nothing refresh snapshot read) pids=()
for way in "${ways[@]}"; do start "$way"; done
for key in 000002 000002-new 035000; do set_key "pkg$key" a-longer-value; done
must by retain 1
must by node stop store-1; must "$stores" node start store-1
for i in "${!ways[@]}"; do
	kill -USR1 "$(pgrep -fx "python3 agent.py ${ways[i]} $T")" || exit 2
	wait "${pids[i]}" || fail "the run that would ${ways[i]} did not land: $(cat "${ways[i]}.log")"
	[ "$(by receipt "${ways[i]}" --json | jq .attempts)" = 1 ] || fail "the run that would ${ways[i]} began again: $(by receipt "${ways[i]}" --json)"
done
by cat deps.lock | diff - <(LC_ALL=C sort -t= -k1,1 want) || fail 'the lockfile is not what the runs made it'
