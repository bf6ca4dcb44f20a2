#!/bin/bash
# Promised: "an agent cannot exhaust its worker by ... the mount or the socket ... the tenant with most for its weight loses its largest run, and others lose none".
# A worker has 1 GiB. Tenant blue's run holds 100 MiB and sleeps. Tenant red, with --memory 64MiB, makes 300,000 empty files in an ignored folder,
# and moves that to a long path. That is within the 1,048,576 paths that an attempt may use, and it never commits them.
# Should: red gets ENOMEM or ENOSPC, or is killed. Blue commits, and the worker lives.
# Does: every path is kept whole in the worker's own heap, and charged to nobody. The kernel kills the worker, and blue's run with it.
# (If the paths are made one by one, the worker instead kills blue for memory, as the tenant that holds the most.)
# CONTROL=1: red makes 2,000 files.
# Lane: quiet
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/container.sh"

up; must by node stop worker-1; contained 1024 "$BY" node start worker-1
must by tenant set red --memory 64MiB; must by tenant set blue
land 'echo build >.gitignore'
worker() { by status --json | jq -r '.nodes[] | select(.name == "worker-1") | .pid'; }
before=$(worker)
files=300000; [ -z "${CONTROL:-}" ] || files=2000

by run --tenant blue --id quiet --max-attempts 1 -- python3 -c '
import branchyard, time
held = b"x" * (100 << 20)
print("ready", flush=True); time.sleep(60)' >blue.log 2>&1 &
blue=$!
for _ in $(seq 100); do grep -q ready blue.log && break; sleep 0.1; done
timeout 100 "$BY" run --tenant red --id greedy --max-attempts 1 -- python3 -c '
import os, sys
folder = "build/" + "/".join(["d" * 250] * 15)
os.makedirs(folder); os.mkdir("build/a")
for n in range(int(sys.argv[1])): os.close(os.open("build/a/%d" % n, os.O_CREAT))
os.rename("build/a", folder + "/a")
sys.exit(3)' $files >red.log 2>&1
after=$(worker)
wait $blue; status=$?
echo "red: $(tail -1 red.log | cut -c1-200)"; echo "blue: $(tail -1 blue.log)"
[ "$after" = "$before" ] || fail "one run of red, limited to 64 MiB, had the worker killed for memory"
[ $status = 0 ] || fail "blue lost its run to the memory that red took"
echo ok
