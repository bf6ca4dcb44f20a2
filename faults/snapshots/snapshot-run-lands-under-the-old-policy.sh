#!/usr/bin/env bash
# A file whose rule has a check lands only if that check passes. Here the operator switches between a rule with no check and one whose check is `false`.
# A run from a snapshot that starts just as the policy is set lands after the new policy under the old one's rules: the new check is never run.
# Breaks: promise 2 (the read of the policy was not current), and docs/merging.md on a rule's check.
# CONTROL=1 starts the runs only once the policy is set.
. "$(dirname "$0")/../lib.sh"
up
# shellcheck disable=SC2016
land 'mkdir r; for n in $(seq 300); do echo 0 >r/$n; done; for n in $(seq 12); do seq 9 >f$n.txt; done'
printf '[[merge]]\npath = "*.txt"\nrule = "lines"\n' >open.toml
{ cat open.toml; echo 'check = "false"'; } >shut.toml
end=$((SECONDS + 45)) round=0
while [ $SECONDS -lt $end ]; do
	round=$((round + 1))
	must by policy set open.toml
	for n in $(seq 12); do by run -- sh -c "cat r/* >/dev/null; echo $round >>f$n.txt; branchyard snapshot; exit 3" 2>&1 | grep -o 'snap-[0-9a-f-]*' | tail -1 >"snapshot$n" & done
	wait
	{ cat open.toml; printf '[[merge]]\npath = "other%s"\nrule = "append"\n' $round; } >other.toml
	must by policy set other.toml
	land "for n in \$(seq 300); do echo $round >r/\$n; done"
	[ -z "${CONTROL:-}" ] || by --json policy set shut.toml >set.json
	for n in $(seq 12); do
		by run --id "edit-$round-$n" --from "$(cat "snapshot$n")" -- branchyard refresh >"said$n" 2>&1 &
		[ -n "${CONTROL:-}" ] || [ "$n" != $((round % 3 * 3 + 4)) ] || by --json policy set shut.toml >set.json &
	done
	wait
	shut=$(jq '(.version // .receipt.version) | tonumber' set.json) || exit 2
	bad=$(by --json log -n 0 | jq -c --argjson shut "$shut" '[.commits[] | select(.version > $shut) | {version, run}]') || exit 2
	[ "$bad" = '[]' ] || { by receipt "$(jq -r '.[0].run' <<<"$bad")"; fail "round $round: since version $shut the rule's check is false, and yet these landed: $bad"; }
done
echo "nothing landed past the check in $round rounds"
