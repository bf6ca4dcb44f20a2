#!/bin/bash
# A tenant makes a file, removes it, makes it again, and then commits a large folder. Nobody else commits, so `revert --all-of` must undo it all.
# It ends `conflict`, '"lock" has changed since', on every try.
# Breaks: S16 (all is undone where files are as the commits left them), L4 (a revert may pass a commit's limits).
# Cause (read): worker/builtin/bulk.go, findPlain, takes a file for one "that one reverted commit alone has changed" if it is missing both before
#   the oldest commit and before this one. So the last creation goes to a chunk, and the branch, which still has the file, cannot undo the removal.
# Repeats: 3 of 3. CONTROL=1 gives the folder short paths, so that the revert needs no chunks.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/wide.sh"
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'touch base'
must by tenant set red
for step in touch rm touch; do must by run --tenant red -- "$step" lock; done
wide junk
must by import junk --tenant red --prefix junk

by revert --all-of red --since 1 || fail "the revert failed, though only that tenant has committed"
[ "$(by ls)" = base ] || fail "the revert left files"
