#!/bin/bash
# Promised: "a slow network moves nothing". Over a steady link of 4 Mbit/s, which loses nothing and never pauses, `cat` of 8 MB should take
# about 17 s. The client takes the busy connection for dead after 3 s, and starts again from the first byte: `cat` never gets past
# the first MiB, and never gives up either. CONTROL=1: the same proxy, with no limit.
. "$(dirname "$0")/../lib.sh"
up
mkdir in; head -c 8000000 /dev/urandom >in/blob; must by import in
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
rate=500000; [ "${CONTROL:-}" ] && rate=0
python3 "$LIB/slowlink.py" "$gateway" $rate >proxy.log & MOCK=$!
for _ in $(seq 50); do [ -s proxy.log ] && break; sleep 0.1; done
far() { BRANCHYARD_ADDR=$(head -1 proxy.log) BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") timeout 70 "$BY" "$@"; }
must far ls
far cat blob >got; code=$?
echo "cat: exit $code (124 is our limit of 70 s), $(wc -c <got) of 8000000 bytes, over $(grep -c connection proxy.log) connections"
[ $code = 0 ] && cmp -s got in/blob || fail "a slow link never finishes a transfer"
