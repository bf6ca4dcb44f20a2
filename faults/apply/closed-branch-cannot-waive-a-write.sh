#!/bin/bash
# An open branch and a rival remove the same file. The branch refreshes, does more work and is closed. Its changes should be applicable,
# as in 0.4. But apply ends in a conflict, and so does apply --repair, unless its command brings back the file that both had removed.
# Breaks: docs/open-branches.md, "close ... keeps its changes for diff and apply"; docs/agents.md, "apply --repair can land such a run".
# Cause (read): worker/branch, Keep and Unwritten, count a dropped write as made again only if its path has a net change.
#   The same holds where the rival wrote the same bytes, or the agent rightly took the rival's, and for a run that then exits non-zero.
# Repeats: 3 of 3. CONTROL=1 leaves out the rival.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo old >unused'
id=$(by branch open) || exit 2
must by branch exec "$id" -- rm unused
[ -n "${CONTROL:-}" ] || land 'rm unused'
must by branch refresh "$id"
must by branch exec "$id" -- sh -c 'rm -f unused; echo finished >work'
must by branch close "$id"
by apply "$id" || by apply "$id" --repair 'branchyard refresh; rm -f unused'
[ "$(by cat work)" = finished ] || fail "the kept changes cannot be landed"
