#!/bin/bash
# Under `retain`, once the kept versions are all the queue's own commits, `export --git --squash`, which the manual gives for a history that is no
# longer kept, must write the files or fail. It exits 0 with "added 0 commits ... up to version 0", and the repository is empty.
# Breaks: G14 (`--squash` makes one commit, even where early history is gone).
# Cause (read): cli/gitbridge/export.go, Export, takes the version to export from Log, which hides bookkeeping commits and ends quietly at the
#   horizon, and takes an empty listing for "nothing new". workspace.commit has the same mistake: see squashed-review-of-a-queued-run-fails.
# Repeats: 3 of 3. CONTROL=1 sends the dry runs directly, and not through the queue.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by retain 2
land 'echo precious > file'
for number in 1 2 3 4; do
	[ -n "${CONTROL:-}" ] || must by run --queue --dry-run --id "look-$number" -- true
	must by run --dry-run --id "look-$number" -- true
done
for _ in $(seq 50); do
	[ -n "$(by log)" ] || break
	sleep 1
done

by export --git mirror --squash || fail "the export failed"
[ "$(git -C mirror show branchyard:file)" = precious ] || fail "the export exited 0, and the repository does not have the workspace's file"
