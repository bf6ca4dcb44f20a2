#!/bin/sh
# Adds a line to NEWS and tells the reviewers. With an `append` rule for NEWS, any number of these land at once.
#
#   branchyard run -i -- sh -s 'Fixed the parser.' < examples/shell/release-note.sh
set -eu

branchyard append NEWS "$1"
branchyard counter add notes 1
branchyard message send reviews "$BRANCHYARD_RUN added a note"
git diff --stat
