#!/usr/bin/env bash
# A tenant may have 20,000 calls open at a gateway, and `Read` gives up to 16 MiB. Past a limit, calls wait or are refused, and nobody else is harmed.
# Two gateways have 2 GiB each. One tenant's Python program reads one file of 15 MB from 150 threads, as fast as it can.
# Right: the reads succeed or are refused. Does: the kernel kills the first gateway, the client moves to the second and that is killed too,
# and no tenant can reach the cluster. With no limit on memory, each open call holds 30 to 70 MB for as long as its client takes, or stalls.
# Breaks: L8 (the limits at a gateway), B7 (a noisy tenant), B16 (over-quota work is refused).
# Cause: internal/gateway/files.go, Read, and quotas.go (read). Calls are bounded by number only, and `Read` is not among the 32 transfers,
# though an Export of the same file is. `Logs` and `Run` (output.go, storedOutput) hold whole outputs likewise.
# Repeats: 3 of 3. CONTROL=1 makes the same 150 reads from 8 threads.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
boxed 2048 gateway-1; boxed 2048 gateway-2
land 'head -c 15000000 /dev/urandom > model.bin; echo hello > note'
must by tenant set noisy
threads=150; [ -z "${CONTROL:-}" ] || threads=8
before="$(pid_of gateway-1) $(pid_of gateway-2)"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python timeout 120 python3 - "$(by tenant token noisy 2>/dev/null)" $threads "$(address_of gateway-1)" "$(address_of gateway-2)" <<'P' || [ $? = 124 ] || exit 2
import base64, collections, concurrent.futures, sys
from branchyard.cluster import Cluster
cluster = Cluster(sys.argv[3:], sys.argv[1], patience=20)
def read(_):
    try:
        return len(base64.b64decode(cluster.call("Read", {"path": "model.bin"})["data"]))
    except Exception as error:
        return type(error).__name__
with concurrent.futures.ThreadPoolExecutor(int(sys.argv[2])) as pool:
    print(dict(collections.Counter(pool.map(read, range(150)))))
P
dead=0
for pid in $before; do grep -qs VmRSS "/proc/$pid/status" || dead=$((dead + 1)); done
[ $dead = 0 ] || fail "$dead of 2 gateways were killed for memory"
must by cat note
