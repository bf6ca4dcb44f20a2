#!/bin/bash
# A snapshot adds build/tool.py and edits main.py to use it. A rival then adds `build` to .gitignore. A run from the snapshot ends `conflict`,
# and its receipt says to `apply` it, which in the original cluster lands both files. After a backup and a restore it lands only main.py,
# and neither `backup`, the receipt nor `diff` mentions the other.
# Breaks: O1, O3; docs/snapshots.md ("its changes are kept"; "sees the snapshot's changes on the restored files").
# Cause (inferred): worker/snapshotbackup, advance, moves the branch to the rival's .gitignore, by which its new files are then judged
#   when they are kept, though no agent has refreshed.
# Repeats: 3 of 3. CONTROL=1 leaves out the backup and the restore.
. "$(dirname "$0")/../lib.sh"
up
land 'echo "*.o" >.gitignore; echo pass >main.py'
snapshot=$(by run --dry-run -- sh -ec 'mkdir build; echo pass >build/tool.py; echo import build.tool >main.py; branchyard snapshot' 2>/dev/null) || exit 2
land 'echo build >>.gitignore'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	must by down
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
by run --id finish --from "$snapshot" -- true || by apply finish
! by cat main.py | grep -q import || by cat build/tool.py || fail "half of the snapshot's work has landed"
