#!/usr/bin/env bash
# A host may be an IPv6 address in brackets, with or without a port. CONTROL=1 leaves the brackets out.
. "$(dirname "$0")/../lib.sh"
host='[::1]'; [ -z "${CONTROL:-}" ] || host=::1
must by init --sequencers "$host" --stores "$host" --gateways "$host" --workers "$host"
grep -qF '"[::1]:7420"' "$BRANCHYARD_DIR/nodes/store-1.json" || fail "$(cat must.log)"
