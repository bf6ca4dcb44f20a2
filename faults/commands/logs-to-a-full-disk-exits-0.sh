#!/bin/bash
# `logs ID >FILE` that cannot write must fail, as cat and diff do. Instead it exits 0, so a script that saves logs before retain loses them.
# Breaks: C12; docs/commands.md, exit code 1, "For other commands, any failure".
# Cause (read): newLogs in internal/cli/runs.go shares run's outputPrinter, which drops errors.
# Repeats: 3 of 3. CONTROL=1 asks for JSON.
. "$(dirname "$0")/../lib.sh"
up
must by run --id agent -- echo answer
! by logs agent ${CONTROL:+--json} >/dev/full || fail "logs wrote nothing, and exited 0"
