#!/usr/bin/env bash
# A program has .git/index open, as /usr/bin/git, cargo or any library does for a moment, while the agent runs any `git` command, even `git rev-parse HEAD`.
# In a clone the reader goes on. In a run, with no rival at all, its read fails, or it dies of SIGBUS if it mapped the file: `/usr/bin/git ls-files -m | git check-ignore --stdin`
# printed "Bus error" in 3 of 60 tries, and `/usr/bin/git ls-files -m | git add --pathspec-from-file=-` then adds nothing and exits 0.
# Breaks: docs/git.md, "Programs that open .git themselves, or run /usr/bin/git, see the same repository".
# Cause (read): gitrepo/index.go, `takeFullIndex`, which every git command calls, uses the typed `Branch.Remove`, after which a file stops working for whoever has it open.
# Repeats: 3 of 3. CONTROL=1 runs no git meanwhile.
. "$(dirname "$0")/../lib.sh"
up
land 'echo hello > README'
meanwhile='git rev-parse HEAD'; [ -z "${CONTROL:-}" ] || meanwhile=true
timeout 60 "$BY" run -- sh -ec "exec 3< .git/index; $meanwhile; [ \"\$(head -c 4 <&3)\" = DIRC ]" || fail "an open .git/index could not be read after '$meanwhile'"
