#!/bin/bash
# A run whose sandbox cannot be made fails alone. Here its memory is too small, so init dies at various steps.
# Breaks: docs/security.md, by which an agent cannot harm another tenant's runs. CONTROL=1 gives the runs enough memory.
# TestASandboxThatFailsHarmsNoLaterOne has the other ways to fail, such as a kill while a check's sandbox is being made.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
must by tenant set blue
! grep "temporary files are in memory" cluster/logs/worker-1.log || { echo "SETUP FAILED: the worker has no volumes"; exit 2; }
for kibibytes in 64 96 128 160 192 224; do
	by run --tenant red --memory "$kibibytes${CONTROL:+000}KiB" -- true >/dev/null 2>&1
done
for n in 1 2 3 4 5; do
	by run --tenant blue -- sh -ec "echo $n >/tmp/n; cp /tmp/n blue" || fail "another tenant's run $n failed"
done
echo ok
