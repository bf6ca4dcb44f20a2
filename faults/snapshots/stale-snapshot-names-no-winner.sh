#!/usr/bin/env bash
# A run from a stale snapshot does not refresh, and is aborted.
# Should: the receipt names the run that won, and its version.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 >input'
snapshot=$(by run --dry-run -- sh -ec 'cp input output; branchyard snapshot' 2>made.log) || { cat made.log; exit 2; }
version=$(by run --json --id rival -- sh -c 'echo 2 >input' | jq -r '.version // .receipt.version')
names_rival() {
	by run --json "$@" >receipt
	jq -e --arg version "$version" '[.. | .conflicts? // empty | .[]] | length > 0 and all(.run == "rival" and (.version | tostring) == $version)' \
		receipt >/dev/null || fail "$*: $(cat receipt)"
}
names_rival --from "$snapshot" -- true
# A new policy makes the branch move past the stale read, which it then owes.
printf '[[merge]]\npath = "*.log"\nrule = "append"\n' >policy; must by policy set policy
names_rival --from "$snapshot" -- true
echo ok
