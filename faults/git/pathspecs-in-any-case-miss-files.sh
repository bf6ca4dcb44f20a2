#!/usr/bin/env bash
# Under GIT_ICASE_PATHSPECS, `git grep` and `git ls-files` find nothing in a folder that the pathspec spells in another case.
# CASE=add: `git add` and `git restore` say that a pathspec with :(icase) "did not match any files" if those are unchanged.
# Breaks: G1 and G7. Another way to show more-plain-git-commands-fail.
# Cause: internal/worker/sandbox/gitshim/words.go: pathspec knew the option but not the variable, and globOf did not know the magic.
# Repeats: 3 of 3. CONTROL=1 runs the commands in an exported clone.
# Other cases: add
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir -p api/v1 web docs lib; echo FIXME | tee api/v1/A.GO web/A.JS docs/A.MD lib/A.C'
land 'echo 1 > later'
try='GIT_ICASE_PATHSPECS=1 git grep FIXME -- "API/*.go"'
[ "${CASE:-}" != add ] || try='git add ":(icase)*.go"; git restore ":(icase)WEB/a.js"; git add ":(icase)DOCS"; git --icase-pathspecs add "*.[ch]"'
where=("$BY" run --)
[ -z "${CONTROL:-}" ] || { must by export --git clone; where=(env -C clone); }
"${where[@]}" sh -ec "$try" || fail "$try failed"
