#!/bin/bash
# Branch.submit() declares the work done "as exiting 0 does". But exiting flushes Python's open files and standard output, and submit
# kills the program without that. So a file that is still open lands EMPTY, and all that print() wrote is missing from the stored log.
# Breaks: C15; docs/agents.md, "submit stands for exiting 0". Neither page says to flush. The file's half is arguably the agent's duty;
# the output is lost for any agent that prints and submits. This judges only the output, and reports the file.
# Cause (read): submit, submit_or_restart and submit_or_refresh in python/branchyard/branch.py flush nothing.
# Repeats: 3 of 3. CONTROL=1 exits 0.
. "$(dirname "$0")/../lib.sh"
up
land 'echo old >report'
must by run --id agent -- python3 -c '
import sys
from branchyard import Branch
report = open("report", "w")
report.write("new\n")
print("the answer")
if not sys.argv[1]:
    Branch().submit()' "${CONTROL:-}"
echo "report landed as '$(by cat report)'"
by logs agent | grep 'the answer' || fail "the run committed, and its output is lost"
