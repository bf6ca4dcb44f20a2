#!/usr/bin/env bash
# A tenant sees only shared context keys and those under private/<its name>/. An import's context_reads is not checked against
# the tenant's rights, and its conflict names the very key that another tenant wrote. So red learns the names of blue's private keys.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up; find_gateway; tenant red --read-prefix red --write-prefix red; tenant blue
python3 - <<'P' >seen
import api, os, subprocess, time
red, blue = (open(name + ".token").read().strip() for name in ("red", "blue"))
stream = api.Stream(red, "Import").send({"header": {"context_reads": [] if os.environ.get("CONTROL") else ["private/blue/"]}})
time.sleep(2)
subprocess.run([os.environ["BY"], "context", "put", "private/blue/acquire-initech", "yes"], env={**os.environ, "BRANCHYARD_TOKEN": blue}, check=True, capture_output=True)
print(stream.send({"files": [{"path": "red/x"}], "last": True}).answers())
P
[ $? = 0 ] || exit 2
cat seen
! grep -q acquire-initech seen || fail "red's receipt names a private key of blue"
