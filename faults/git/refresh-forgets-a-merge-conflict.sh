#!/usr/bin/env bash
# An agent's `git merge` stops with a conflict in a file that has a merge rule. Before its next command there is a refresh, as the coding agents' hook does
# after each. A rival has edited another part of that file, which merges, so the refresh drops nothing and the file keeps its markers. But the index
# forgets the conflict. `git checkout --theirs FILE` then exits 0 and takes origin/main's file: both of the agent's versions are lost, and the run commits.
# CASE=abort: `git merge --abort` fails ("not uptodate"), git lists nothing as unmerged, and the markers land.
# Breaks: docs/agents.md, a refresh leaves the agent's "edits" unless it reports them dropped; docs/git.md, commits are rebased "less the changes that a refresh drops".
# Cause: internal/worker/history/gitrepo/rebase.go, moveIndex (read): for a path with several stages, `merged` stays `after`, so its entries are deleted,
#   whether or not the branch kept the file. Conflicts of rebase, cherry-pick and stash pop take the same path.
# CONTROL=1 has the rival edit another file.
# Other cases: abort
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "list"\nrule = "lines"\n' >policy.toml; must by policy set policy.toml
land 'seq 20 > list; seq 20 > other'
x() { by branch exec mine -- sh -c "$1" </dev/null; }
must by branch open --id mine
x 'git switch -qc side; sed -i s/^2$/side/ list; git commit -qam side; git switch -q main; sed -i s/^2$/main/ list; git commit -qam main; git merge side'
[ "$(x 'git status --short')" = 'UU list' ] || exit 2
file=list; [ -z "${CONTROL:-}" ] || file=other
land "sed -i s/^18/rival/ $file"
by branch refresh mine >news || exit 2
! grep -q dropped news || exit 0
x 'git status --short'
if [ "${CASE:-}" = abort ]; then want=main; x 'git merge --abort'; else want=side; x 'git checkout --theirs list && git commit -qam merged' || exit 0; fi
by branch commit mine || exit 0
got=$(by cat list | sed -n 2p)
[ "$got" = $want ] || fail "line 2 should be '$want', and is '$got'"
by cat $file | grep -q rival || fail "the rival's edit is gone"
