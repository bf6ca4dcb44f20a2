#!/usr/bin/env bash
# An exit waits for a thread that is no daemon, and submit does not, so the run lands without that thread's write. CONTROL=1 exits 0.
. "$(dirname "$0")/../lib.sh"
up
must by run -- python3 -c '
import sys, threading
from branchyard import Branch
def later():
    threading.main_thread().join()
    open("late", "w").close()
open("early", "w").close()
threading.Thread(target=later).start()
if not sys.argv[1]:
    Branch().submit()' "${CONTROL:-}"
by cat late || fail "the run committed without the thread's write"
