#!/bin/bash
# The Python client turns to another gateway when one fails. Instead, once call("Run") for a long run has been
# waiting for longer than the patience, the loss of its gateway raises OutcomeUnknown at once, and the other is never asked.
# Here the patience is 5 s. With the default, it takes a call of 75 s.
# Breaks: C5; docs/python.md, "The client turns to another gateway ... as the Go client does".
# Cause (read): _try in python/branchyard/transport.py counts its deadline from the start of the try, and without "wait"
# renews it only after a silence. The Go client counts from the first failure.
# Repeats: 3 of 3. CONTROL=1 has the default patience.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
patience=5; [ -z "${CONTROL:-}" ] || patience=30
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python python3 - $patience "$(pid_of gateway-1)" <<'END'
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
from branchyard.cluster import Cluster

patience, gateway = map(int, sys.argv[1:])
request = {"spec": {"command": ["sleep", "10"]}}
with ThreadPoolExecutor(16) as pool:  # each client picks a gateway at random
    calls = [pool.submit(Cluster.from_environment(patience).call, "Run", request) for _ in range(16)]
    time.sleep(7)
    os.kill(gateway, signal.SIGKILL)
if errors := [call.exception() for call in calls if call.exception()]:
    sys.exit(f"FAULT: {len(errors)} of 16 calls failed while the other gateway served: {errors[0]!r}")
END
