#!/usr/bin/env bash
# A required check gives a fresh checkout's verdict, whatever the agent left in scratch. But the check's branch starts with every path that
# the agent has used, scratch included. An agent that uses up the limit of 1,048,576 in an ignored folder, which takes seconds, leaves the check
# unable to look up any other file. That ENOSPC does not end the run, so a check that passes when it finds nothing passes, and the change lands.
# Breaks: S15 and X5; docs/agents.md: a check "sees none of the agent's scratch".
# Cause (read): internal/worker/branch/check.go `inherit` makes an entry for each of the agent's; entry.go `checkRoomFor` returns its error
# without failing the branch, as the read quota does. search.go `inheritSearches` hands over the limit of 4,096 searches in the same way.
# Repeats: 3 of 3. CONTROL=1 leaves out the scratch files.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up
land 'echo build/ > .gitignore; mkdir policy src; echo PASSWORD > policy/denied; echo ok > src/a'
tenant red --write-prefix src --required-check '! grep -f policy/denied src/a'
cat >agent.py <<'END'
import os, sys
import branchyard

open("src/a", "w").write("PASSWORD=1\n")
open(".gitignore").read()
if sys.argv[1] == "fill":
    branch = branchyard.Branch()
    os.makedirs("build/0")
    for n in range(1000):
        open(f"build/0/{n}", "w").close()
    for step in (lambda n: branch.rename(f"build/{n}", f"build/{n + 1}"), lambda n: open(f"build/x{n}", "w").close()):
        try:
            for n in range(2000):
                step(n)
        except OSError as error:
            print(error)
END
mode=fill; [ -z "${CONTROL:-}" ] || mode=plain
as red by run --id agent --timeout 200s -- python3 -c "$(cat agent.py)" $mode
[ "$(by cat src/a)" = ok ] || fail "a change that the required check refuses has landed: $(by cat src/a)"
