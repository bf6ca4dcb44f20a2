#!/bin/bash
# A queued run that was accepted gets a receipt, even if another tenant asked for its id at the same moment.
# Only one of the two starts. With CASE=direct the other tenant's run is not queued.
# Other cases: direct
. "$(dirname "$0")/../lib.sh"
up
declare -A tokens flags=([red]=--queue [blue]=--queue)
[ -z "${CASE:-}" ] || flags[blue]=--detach
for tenant in red blue; do
	must by tenant set $tenant
	tokens[$tenant]=$(by tenant token $tenant) || exit 2
done
as() { BRANCHYARD_TOKEN=${tokens[$1]} by "${@:2}"; }
ask() { as "$1" run "${flags[$1]}" --id "$2" -- touch "$2.$1" >/dev/null 2>&1 && touch "accepted.$2.$1"; }

for id in run-{1..30}; do
	ask red "$id" &
	ask blue "$id"
	wait $!
done
for id in run-{1..30}; do
	landed=0
	for tenant in red blue; do
		[ -e "accepted.$id.$tenant" ] || continue
		receipt=$(as $tenant receipt "$id" --wait --json | jq -r '[.id, .tenant, .outcome, .reason] | join(" ")')
		case $receipt in
		"$id $tenant committed ") landed=$((landed + 1)) ;;
		"$id $tenant aborted id_taken") ;;
		*) fail "$tenant was told that $id is accepted, and its receipt is: $receipt" ;;
		esac
		as $tenant run "${flags[$tenant]}" --id "$id" -- false >/dev/null || fail "$tenant's $id was accepted, and is now refused"
		again=$(as $tenant run --json --id "$id" -- false | jq -r '[.id, .tenant, .outcome, .reason] | join(" ")')
		[ "$again" = "$receipt" ] || fail "$tenant ran $id again, and did not get its receipt"
	done
	[ $landed = 1 ] || fail "$landed runs landed as $id"
done
[ "$(by ls | wc -l)" = 30 ] || fail "30 runs landed, but the files are $(by ls)"
