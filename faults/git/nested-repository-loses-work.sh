#!/usr/bin/env bash
# Repositories inside the workspace, other than work trees. A new project lands whole, a submodule's files never do, and a run that
# leaves work where it cannot land ends `nested_edit` and keeps that work.
# Promised: docs/git.md, "Work trees and clones".
. "$(dirname "$0")/../lib.sh"
. "$LIB/nested.sh"
lands '/usr/bin/git submodule update --init; test -e sub/l; test -z "$(git status -s)"' "$plain"
keeps '/usr/bin/git submodule update --init; echo mine >>sub/l' +mine
keeps 'git submodule add /tmp/lib other' 'Subproject commit'
keeps '/usr/bin/git submodule add /tmp/lib other' 'Subproject commit'
keeps 'git clone /tmp/lib dep; git add -A; git commit -m Vendor' 'Subproject commit'
keeps 'git clone /tmp/lib dep; cd dep; echo mine >>l; git stash' +mine
keeps 'git clone /tmp/lib dep; cd dep; echo mine >>l; git commit -am Mine; git push origin HEAD:side; git gc' +mine
keeps 'git worktree add -b w w; cd w; echo mine >>.gitignore; git commit -am Mine; git update-ref refs/heads/main w' +mine
keeps 'git worktree add w; echo mine >w/new; rm -rf .git' +mine
lands 'git clone /tmp/lib dep; test "$(git status -s)" = "?? dep/"; git clean -fdx; test -e dep/l; git clean -ffd; test ! -e dep' "$plain"
lands 'git clone --sparse /tmp/lib dep; git clone -n /tmp/lib none' "$plain"
jq -e '.ignored_paths == ["dep/", "none/"]' receipt || fail "the receipt does not name the clones: $(cat receipt)"
lands 'git clone /tmp/lib build/dep; echo patched >>build/dep/l' "$plain"
lands 'git worktree add w; git add -A; git commit -m All' "$plain"
lands 'echo a >>.gitignore; git commit -am A; git worktree add w; sed -i s/^a$/b/ .gitignore; git commit -a --amend -m B' "$plain"
lands 'git worktree add w; mkdir -p ~/.config/git; echo local >~/.config/git/ignore; touch w/local; git -C w check-ignore local' "$plain"
lands 'git init app; echo new >app/main; git -C app add .; git -C app commit -m First' "$plain app/"
lands 'git clone /tmp/lib vendored; rm -rf vendored/.git' "$plain app/ vendored/"
try 'git worktree add w; echo mine >w/new; exit 3'
by diff run$n | grep -q +mine || fail "an agent that failed kept no edit"
must by apply run$n --repair 'echo mine >new'
[ "$(files)" = "$plain app/ new vendored/" ] || fail "a repair left: $(files)"
