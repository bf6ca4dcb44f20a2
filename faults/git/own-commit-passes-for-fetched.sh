#!/usr/bin/env bash
# An agent commits in a clone or a work tree inside the workspace, and goes on to pull, tag or pack there. The edit is still only
# in that folder, so the run must end `nested_edit`. The fault: it succeeded, and the edit was gone.
# CASE=files: the same for edits that are no commit. CASE=new: a new project lands, whatever git has done to it since.
# Breaks: docs/git.md, "If the only copy of an edit is in such a folder, the run ends aborted".
# Other cases: files new
. "$(dirname "$0")/../lib.sh"
. "$LIB/nested.sh"
cloned='git clone /tmp/lib dep; cd dep; git switch -c side; echo mine >>l; git commit -am Mine'
linked='git worktree add w; cd w; echo mine >>.gitignore; git commit -am Mine'
case ${CASE:-} in
files)
	keeps 'git worktree add w; echo mine >>.gitignore; mv .gitignore w/other; git checkout .gitignore' +mine
	keeps 'git clone /tmp/lib dep; printf "1\r\n" >dep/l' +1
	keeps 'git worktree add w; cd w; echo .gitmodules >>../.git/info/exclude; echo "#mine" >>.gitmodules; git update-index --split-index' '+#mine'
	keeps 'git clone /tmp/lib dep; cd dep; echo mine >>l; git stash; echo other >>run.bat; git stash' +mine
	;;
new)
	lands 'git init app; cd app; echo new >main; git add .; git commit -m First; git tag v1; git gc' "$plain app/"
	lands 'git init bin; cd bin; echo new >main; git add .; git commit -m First; git remote add origin /tmp/lib' "$plain app/ bin/"
	;;
*)
	keeps "$cloned; git push -u origin side; git pull" +mine
	keeps "$cloned; git switch main; git pull . side" +mine
	keeps "$cloned; git tag v2; git gc" +mine
	keeps "$cloned; git tag -a v2 -m v2; git reset --hard HEAD~" +mine
	keeps "$cloned; git remote add far https://example.com/lib; git push origin side" +mine
	keeps "$linked; git fetch . w:other" +mine
	keeps 'echo mine >>.gitignore; git commit -am Mine; git worktree add w; git reset --hard HEAD~' +mine
	keeps 'git switch -c side; echo mine >>.gitignore; git commit -am Mine; git switch main; git worktree add w side' +mine
	keeps "$linked; cd ..; git fetch ./w w" +mine
	lands "$cloned; git config url./tmp/lib.insteadOf https://example.com/lib; git remote set-url origin https://example.com/lib; git push origin side" "$plain"
	;;
esac
