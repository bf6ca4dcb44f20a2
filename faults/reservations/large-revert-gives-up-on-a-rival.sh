#!/bin/bash
# A revert whose undoing still fits must land, after five aborts at most. A large one (logged in chunks) instead ends `conflict` in its FIRST attempt
# if any commit touches what it read between its first chunk and its commit. Here `revert --all-of red` meets one more increment by red.
# The holder below only fixes the timing: it parks the revert after its chunks.
# In the case `merge` it is a revert of one commit, and the rival is that holder's own append to a file whose rule merges it.
# Breaks: R10/A1 (giving up does not meet promise 5), S16; docs/guarantees.md lets a revert end `conflict` only "if its changes no longer fit the files".
# Cause (read): worker/lifecycle/run.go, lastAttempt, makes an attempt with chunks the last, trusting that "from then on rivals wait for it" (chunks.go).
#   But ledger/runs.go:92 leaves such an attempt `Yields`, so reservation/wait.go, readerInTheWay, lets any OverBudget writer (every one, on a quiet cluster)
#   past its reads. Nor do deadlock.go (breakCycle; the `merge` case), urgent.go (overrides), age.go (respects) or yield.go (makeWay, abortable) know of chunks.
# Repeats: 3 of 3 each. CONTROL=1 gives the folder short paths, so that the revert needs no chunks.
# Other cases: merge
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo start > NEWS'
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
must by tenant set red
deep=junk name=$(printf 'd%.0s' $(seq 250))
[ -n "${CONTROL:-}" ] || for _ in $(seq 12); do deep=$deep/$name; done
must by run --tenant red --id bad -- sh -ec "echo bad >> NEWS; branchyard counter add fixes 1; mkdir -p $deep; cd $deep; seq 4000 | xargs touch"

must by branch open --id holder --reserve other
must by branch exec holder -- branchyard counter get fixes
what=(--all-of red --since 1); [ "${CASE:-}" != merge ] || what=(bad)
must by revert --detach --id undo "${what[@]}"
parked() { by reservations | grep -Eq '^undo +[a-z]+ +parked'; }
await 40 parked
if [ "${CASE:-}" = merge ]; then
	must by branch exec holder -- branchyard append NEWS good
	timeout 20 "$BY" branch commit holder
else
	must by run --tenant red --detach --id late -- branchyard counter add other 1
	settled() { by reservations | grep -Eq '^late +red +parked' || [ "$(by counter get other)" = 1 ]; }
	await 40 settled
fi
by branch close holder >/dev/null 2>&1

receipt=$(timeout 60 "$BY" receipt --wait --json undo)
jq -c '{outcome, reason, attempts, conflict_aborts, detail}' <<<"$receipt"
[ "$(jq -r .outcome <<<"$receipt")" = committed ] && exit 0
by revert "${what[@]}" >/dev/null 2>&1 || { echo "SETUP FAILED: the undoing really does not fit"; exit 2; }
fail "the revert gave up, though the same request lands when it is sent again"
