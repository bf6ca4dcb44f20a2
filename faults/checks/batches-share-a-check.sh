#!/usr/bin/env bash
# Runs that wait share a check, and land as consecutive versions. Each adds a line to a changelog and an entry to a lockfile, which the check
# reads. One change is bad, and two fail only together. No agent runs twice, and every version that a receipt calls checked is one that the check saw.
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
cat >policy.toml <<'EOF'
[[merge]]
path = "NEWS"
rule = "append"
[[merge]]
path = "go.sum"
rule = "keys"
EOF
must by policy set policy.toml
land 'mkdir src; echo first | tee NEWS src/base; printf "a v1.0.0 h1:a=\nz v1.0.0 h1:z=\n" >go.sum'
tree='cat NEWS go.sum src/* | cksum'
must by tenant set red --check-batch 8 --required-check "echo checking; echo saw \$($tree)
	n=0; while [ \$BRANCHYARD_RUN = gate ]; do n=\$((n + 1)); cat missing-\$n 2>/dev/null; sleep 1; done
	[ ! -e src/bad ] && ! { [ -e src/one ] && [ -e src/other ]; }"
start lone red 'echo 1 >src/lone'
landed_at_once lone
[ "$(receipt lone | jq .checked_version)" = 0 ] || fail "a lone run shared a check: $(receipt lone)"
start gate red 'echo 1 >src/gate'
await 60 is_checking gate
ids=(g{1..6} bad g{7..9} one g{10..12} other g{13..20})
for id in "${ids[@]}"; do
	start "$id" red "echo working; echo 1 >src/$id; echo $id >>NEWS; echo '$id v1.0.0 h1:x=' >>go.sum; LC_ALL=C sort -o go.sum go.sum"
done
await 60 eval "[ \"\$(by runs --live --json | jq '[.live[] | select(.place > 0)] | length')\" -gt 8 ] || [ -z \"\$(live g1 id)\" ]"
must by kill gate
for id in "${ids[@]}"; do receipt "$id"; done | jq -s . >receipts.json
failed=$(jq -r '[.[] | select(.outcome != "committed") | "\(.id):\(.reason)"] | join(" ")' receipts.json)
case $failed in "bad:check_failed one:check_failed" | "bad:check_failed other:check_failed") ;; *) fail "these did not land: $failed" ;; esac
for id in "${ids[@]}"; do
	[ "$(jq ".[] | select(.id == \"$id\").checks.begun" receipts.json)" -ge "$(grep -c ^checking "$id.log")" ] || fail "the receipt of $id misses a check"
	[ "$(grep -c ^working "$id.log")" = 1 ] || fail "the agent of $id ran again: $(cat "$id.log")"
done
jq -e 'all(.conflict_aborts == 0)' receipts.json >/dev/null || fail "a run was aborted for a conflict"
jq -e '[.[] | select(.checked_version > 0)] | length >= 8 and (group_by(.checked_version) |
	all(length <= 8 and ([.[].version] | sort) == [range(.[0].checked_version - length + 1; .[0].checked_version + 1)]))' \
	receipts.json >/dev/null || fail "few runs shared a check, or not as consecutive versions: $(jq -c '.[] | [.id, .version, .checked_version]' receipts.json)"
while read -r version id; do
	must by export --at "$version" "at-$version"
	[ "saw $(cd "at-$version" && sh -c "$tree")" = "$(grep ^saw "$id.log" | tail -1)" ] || fail "the check of $id did not see version $version: $(cat "$id.log")"
done < <(jq -r '.[] | select(.version > 0) | if .checked_version > 0 then "\(.checked_version) \(.checked_by)" else "\(.version) \(.id)" end' receipts.json | sort -u)
by log | grep -q 'checked at version' || fail "the log does not say which versions were checked: $(by log)"
must by verify
