#!/bin/bash
# In a run, `append`'s path starts at the working directory. If the shell came there through a symbolic link, the line is instead
# added to another file, and the run commits that.
# Breaks: S18; docs/agents.md, "Inside one, append's path starts at the working directory".
# Cause (read): pathInRun in internal/cli/effects.go uses os.Getwd, which gives $PWD with its links, and cleans ".." as text.
# A $PWD outside /workspace stands for the root, even if it leads into the workspace.
# Repeats: 3 of 3. CONTROL=1 uses cd -P.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir -p packages/ui; touch NEWS packages/NEWS packages/ui/NEWS; ln -s packages/ui ui'
land "cd ${CONTROL:+-P} ui; branchyard append ../NEWS first"
land "ln -s /workspace/packages/ui ~/project; cd ${CONTROL:+-P} ~/project; branchyard append NEWS second"
[ -z "$(by cat NEWS)" ] || fail "lines for packages/NEWS and packages/ui/NEWS landed in the root's NEWS: $(by cat NEWS | xargs)"
