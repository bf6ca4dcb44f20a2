#!/usr/bin/env bash
# After a refresh, an agent makes a patch or an archive of the commit that it began at, and takes a snapshot. A run from
# that unpacks it, which takes back a rival's commit. It should end `git_undo`, as the branch itself would.
# Breaks: docs/git.md, "If git gets there some other way, as /usr/bin/git, a library or a patch can, the run ends aborted".
# CONTROL=1 takes no snapshot.
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
for pair in 'git diff $base|git apply -R' 'git archive $base|tar x'; do
	land 'echo base >util'
	open_branch
	base=$(x 'git rev-parse HEAD') || exit 2
	land 'echo rival >>util'
	must by branch refresh "$id"
	must x "base=$base; ${pair%|*} >/tmp/kept; mv /tmp/kept kept"
	if [ -z "${CONTROL:-}" ]; then
		snapshot=$(by branch snapshot "$id") || exit 2
		open_branch --from "$snapshot"
	fi
	must x "${pair#*|} <kept; rm kept"
	by branch commit "$id" --json | grep -q git_undo || fail "$pair left util as: $(by cat util)"
done
