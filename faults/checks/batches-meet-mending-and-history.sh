#!/usr/bin/env bash
# Batches carry agents that wait in `submit`, runs with a repair command, counters, messages, applies and a bad change that a later one hides.
# The hider is killed while the batch is checked. Each rider hears only of its own failure, all lands once, and revert, retain and restore work afterwards.
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
land 'mkdir src; echo first | tee NEWS src/base'
must by tenant set red --allow-apply --check-batch 32 --required-check 'echo checking; cat NEWS src/* >/dev/null
	stall() { while :; do n=$((n + 1)); cat missing-$n 2>/dev/null; sleep 1; done; }
	[ $BRANCHYARD_RUN != gate ] || stall
	[ ! -e src/hider ] || { echo "with the hider"; stall; }
	[ ! -e src/hidden ] && ! grep -l flaw src/*'
work='echo working; echo $BRANCHYARD_RUN >>NEWS; branchyard counter add landed 1; branchyard message send news $BRANCHYARD_RUN'
fine='echo fine >src/$BRANCHYARD_RUN' flawed='echo flaw >src/$BRANCHYARD_RUN'
submits='until branchyard submit --mend >/tmp/news; do sed "s/^/told /" /tmp/news; '"$fine; done"
repair='sed "s/^/told /"; '"$fine"
by run --tenant red --dry-run --id draft -- sh -ec "$work; $fine" >/dev/null 2>&1
start lone red "$fine"
landed_at_once lone
start gate red "$fine"
await 60 is_checking gate
start hidden red "$work; $fine"
for i in 1 2 3; do
	start good-$i red "$work; $fine; $submits"
	start mended-$i red "$work; $flawed; $submits"
	must by run --detach --tenant red --id plain-$i --mend --repair "$repair" -- sh -ec "$work; $fine"
	must by run --detach --tenant red --id repaired-$i --mend --repair "$repair" -- sh -ec "$work; $flawed"
done
for id in apply-1 apply-2; do by apply draft --tenant red --id $id >/dev/null 2>&1 & done
start hider red "$work; $fine"
ids=({good,mended,plain,repaired}-{1..3})
in_line() { for id; do [ "$(live "$id" place)" -gt 0 ] || return; done; }
await 60 in_line hidden "${ids[@]}" apply-{1,2} hider
must by kill gate
hider_is_checked() { for id in hidden "${ids[@]}" apply-{1,2} hider; do by logs "$id"; done 2>&1 | grep -q 'with the hider'; }
await 60 hider_is_checked
must by kill hider

for id in hidden hider "${ids[@]}" apply-{1,2}; do receipt "$id"; done | jq -s . >receipts.json
failed=$(jq -r '[.[] | select(.outcome != "committed").reason] | join(" ")' receipts.json)
[ "$failed" = "check_failed kill already_done" ] || fail "these did not land: $(jq -c '.[] | [.id, .reason]' receipts.json)"
for id in "${ids[@]}"; do
	[ "$(grep -c ^working "$id.log")" = 1 ] || fail "the agent of $id ran again: $(cat "$id.log")"
	case $id in mended* | repaired*) own="told src/$id" ;; *) own= ;; esac
	[ "$(grep '^told src' "$id.log" | sort -u)" = "$own" ] || fail "$id was not told of just its own failure: $(cat "$id.log")"
done
want=$(printf '%s\n' draft "${ids[@]}" | sort)
[ "$(by cat NEWS | grep -vx first | sort)" = "$want" ] || fail "NEWS has $(by cat NEWS)"
[ "$(by counter get landed) $(by run --tenant red --dry-run -- branchyard message list news 2>/dev/null | grep -c -e draft -e '-[1-3]$')" = "13 13" ] || fail "not 13 of each: $(by counter get landed) landed"
for id in "${ids[@]}"; do by receipt "$id" --json; done | jq -se 'all(.split as $s |
	$s.waiting_us + $s.agent_us + $s.setup_us + $s.checks_us - .waited_before_us - ((.ended_unix_ns | tonumber) - (.accepted_unix_ns | tonumber)) / 1000 | fabs < 5)' >/dev/null ||
	fail "a receipt's parts do not add up: $(jq -c '.[] | [.id, .split]' receipts.json)"
within_batch=$(jq '[.[] | select(.checked_version > .version).version] | max' receipts.json)
[ "$within_batch" != null ] || fail "no runs shared a check"
must by verify
must by revert "$(jq -r ".[] | select(.version == $within_batch).id" receipts.json)"
must by retain $(($(by head --json | jq .version) - within_batch + 1))
must by verify
must by backup all.tar.zst
must by export before
export BRANCHYARD_DIR=$T/cluster-2
up
must by restore all.tar.zst
must by export after
diff -r -x '.branchyard*' before after || fail "the restored files differ"
must by verify
