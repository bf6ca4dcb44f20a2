#!/usr/bin/env bash
# A dry run calls set_entry for a=1, which the file has already, and for c=2. A rival then sets a=5. An ordinary run would conflict there,
# and land a=1. `apply` commits, and leaves a=5 beside c=2: half of the run's two settings.
# Breaks: S18 (`set_entry` conflicts with "a change to that entry"), S11.
# Cause (read): worker/branch/transplant.go, TransplantEdit, turns the edit into bytes and merges those. A refresh has dependOnEntriesSet for this.
# Repeats: 3 of 3. CONTROL=1 sets a=3, a new value.
. "$(dirname "$0")/../lib.sh"
up
land 'printf "a=1\nb=1\nc=1\n" >settings.env'
printf '[[merge]]\npath = "settings.env"\nrule = "keys"\n' >policy.toml
must by policy set policy.toml
value=1; [ -z "${CONTROL:-}" ] || value=3
must by run --dry-run --id dry -- python3 -c '
import os, socket, sys
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
for pair in "a" + sys.argv[1], "c2":
    link.sendall(b"9 12 1 1\nset_entrysettings.env" + pair.encode())
    assert link.recv(100).endswith(b"ok")' $value
land 'sed -i s/a=1/a=5/ settings.env'
by apply dry || exit 0
by cat settings.env | grep -qx "a=$value" || fail "the run that set a=$value and c=2 was applied, and the file has: $(by cat settings.env | xargs)"
