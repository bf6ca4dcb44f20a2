#!/usr/bin/env bash
# The sequencer is upgraded, and a worker of 0.5 runs no rule's check for a deletion. So that must not land, and its changes are kept.
# With CASE=import a gateway of 0.5 imports the deletion.
# With CASE=leader only the sequencer is of 0.5, and the upgraded worker and gateway still run the check.
# Breaks, if it fails: docs/merging.md, a rule's check runs whenever the file is deleted.
# Other cases: import leader
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_05:?set BY_05 to the binary of 0.5}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
upgrade() { for node; do must by node stop "$node"; must by node start "$node"; done; }
mkdir files; for name in needed.txt spare.txt other.txt plain; do echo 1 >files/$name; done
must git -C files init; commit files first
must "$OLD" import files
printf '[[merge]]\npath = "*.txt"\nrule = "lines"\ncheck = "test -e needed.txt"\n' >policy.toml
must "$OLD" policy set policy.toml
if [ "${CASE:-}" = leader ]; then
	upgrade store-1 worker-1 gateway-1
	by run -- rm spare.txt || fail 'a deletion that passes its check did not land'
	by run -- rm needed.txt
	by run -- mv needed.txt moved
	rm files/needed.txt; commit files second
	by import files
	by cat needed.txt >/dev/null || fail 'the deletion landed unchecked'
	exit
fi
upgrade store-1 sequencer-1
if [ "${CASE:-}" = import ]; then
	rm files/needed.txt; commit files second
	"$OLD" import files >said 2>&1
else
	"$OLD" run -- rm plain || fail 'a file with no check could not be deleted'
	"$OLD" run -- sh -c 'rm other.txt; echo 2 >spare.txt' || fail 'a deletion was refused, though its check ran for another file'
	"$OLD" run --id spare -- rm spare.txt >/dev/null 2>&1
	"$OLD" run -- rm needed.txt >said 2>&1
fi
"$OLD" cat needed.txt >/dev/null || fail 'the deletion landed unchecked'
grep -q 'release 0.5' said || fail "the refusal was: $(cat said)"
[ -z "${CASE:-}" ] || exit 0
upgrade worker-1 gateway-1
by apply spare || fail 'a deletion that passes its check could not be applied afterwards'
