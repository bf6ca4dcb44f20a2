#!/usr/bin/env bash
# Under the rule `keys`, two runs that add one key with different values conflict. Here the operator switches a file from `lines` to `keys`
# while a branch starts from a stale snapshot. Its edit is still made under `lines`, merges with a rival's later one, and the file has the key twice.
# Breaks: promise 2 (the policy that it merged by was not current), and docs/merging.md: `keys` conflicts on "Two changes to one entry".
# CONTROL=1 starts the branch only once the policy is set.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >r; seq 20 | sed "s/.*/k&=0/" >f.txt'
printf '[[merge]]\npath = "*.txt"\nrule = "lines"\n' >lines.toml
printf '[[merge]]\npath = "*.txt"\nrule = "keys"\n' >keys.toml
for round in $(seq 10); do
	must by policy set lines.toml
	id=$(by branch open) || exit 2
	must by branch exec "$id" -- sh -ec "cat r; sed -i '3a d$round=ours' f.txt; sleep 0.05; mkdir /tmp/k; echo x >/tmp/k/x"
	land "echo $round >r"
	must by branch refresh "$id" # so that the snapshot has read the policy
	snapshot=$(by branch snapshot "$id" --keep /tmp/k) || exit 2
	must by branch close "$id"
	{ cat lines.toml; printf '[[merge]]\npath = "other%s"\nrule = "append"\n' "$round"; } >other.toml
	must by policy set other.toml
	[ -z "${CONTROL:-}" ] || must by policy set keys.toml
	{ by branch open --id "edit-$round" --from "$snapshot" && by branch exec "edit-$round" -- true; } >opened 2>&1 &
	[ -n "${CONTROL:-}" ] || { sleep 0.15; must by policy set keys.toml; }
	wait $! || { cat opened; exit 2; }
	land "sed -i '\$i d$round=theirs' f.txt"
	by branch commit "edit-$round" >said 2>&1 || by branch close "edit-$round" >/dev/null 2>&1
	found=$(by cat f.txt | grep "^d$round=" | xargs)
	[ "$found" = "d$round=theirs" ] || { cat said; fail "round $round: the rule is keys, and yet the file has: $found"; }
done
echo "the second writer of a key conflicted in all $round rounds"
