#!/usr/bin/env bash
# A large file is open in a pager, at a gateway of 256 MiB, while its tenant has a burst of small reads. Then others use up the tenant's
# transfers. The pager should get the whole file when it reads on. It had been broken off, and was refused as it resumed.
# Breaks: docs/limits.md, "Output, `Watch` and exports then resume".
# Cause (read): gateway/export.go kept the room of its first small read for the whole transfer, so it seemed to be in the others' way.
# CONTROL=1 leaves out the burst.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up
land 'seq 8000000 >large'
boxed 256 gateway-1
page() { exec {pager}< <(exec "$BY" cat large 2>"$1"); read -r -t 100 -u "$pager" _; }
must page error
first=$pager
[ -n "${CONTROL:-}" ] || must curl -sS --noproxy '*' --parallel --parallel-immediate -d '{}' -H 'Content-Type: application/json' \
	-H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" "http://$(address_of gateway-1)/branchyard.v1.Branchyard/Log?[1-1000]"
sleep 11 # a stalled answer is looked at every 5 s
page second; page third
cmp - <(seq 2 8000000) <&"$first" || fail "the pager did not get the whole file: $(cat error)"
