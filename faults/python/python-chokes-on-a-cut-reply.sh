#!/bin/bash
# If a connection ends inside a reply's headers, the Python client should ask again, or raise OutcomeUnknown with the id. Instead start()
# raises a bare JSONDecodeError, which names no id, while the run lands. A caller that starts it again does the work twice.
# Breaks: C5, "give the listed errors"; C6.
# Cause (read): _read in python/branchyard/transport.py parses the empty body that http.client gives, and _unavailable does not
# count a ValueError.
# Repeats: 3 of 3. CONTROL=1 cuts the reply before its first byte.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
up
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python python3 - "$gateway" "$BRANCHYARD_DIR/admin.token" "${CONTROL:-}" <<'END'
import select, socket, sys, threading
from branchyard.cluster import Cluster, ClusterError

(host, port), token, control = sys.argv[1].split(":"), open(sys.argv[2]).read().strip(), sys.argv[3]
listener, cut = socket.create_server(("127.0.0.1", 0)), threading.Event()

def relay(near):
    with near, socket.create_connection((host, port)) as far:
        is_run = False
        while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
            is_run = is_run or b"/Run " in data
            if source is far and is_run and not cut.is_set():
                cut.set()
                return near.sendall(b"" if control else data[:data.index(b"Content-Length")])
            (near if source is far else far).sendall(data)

def serve():
    while True:
        threading.Thread(target=relay, args=listener.accept()[:1], daemon=True).start()

threading.Thread(target=serve, daemon=True).start()
try:
    print(Cluster([f"127.0.0.1:{listener.getsockname()[1]}"], token).start("echo once >>log").wait().outcome)
except ClusterError as error:
    print(error)
except ValueError as error:
    sys.exit(f"FAULT: start raised {error!r}")
END
