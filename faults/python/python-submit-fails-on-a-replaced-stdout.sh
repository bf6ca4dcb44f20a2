#!/bin/bash
# An agent gives its standard output another encoding, in the usual way, and submits. That should commit. Instead submit raises ValueError.
# Breaks: docs/agents.md, "submit stands for exiting 0".
# Cause (traced): _flush_files in python/branchyard/branch.py asks the detached sys.__stdout__ whether it is closed.
# Repeats: 3 of 3. CONTROL=1 leaves standard output alone.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
by run --id agent -- python3 -c '
import io, sys
from branchyard import Branch
if not sys.argv[1]:
    sys.stdout = io.TextIOWrapper(sys.stdout.detach(), encoding="utf-8")
print("the answer")
Branch().submit()' "${CONTROL:-}" || fail "the run did not commit"
by logs agent | grep 'the answer' || fail "the run committed, and its output is lost"
