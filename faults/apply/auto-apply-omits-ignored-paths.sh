#!/usr/bin/env bash
# A receipt names the new files that did not land because .gitignore ignores them. That of --auto-apply says that nothing was ignored,
# and the run has no other receipt, so the file vanishes without a word.
# Breaks: S4 ("named in `ignored_paths`"), S12 ("`--auto-apply` is one run").
# Cause (read): worker/lifecycle/submit.go, submit, takes Ignored from the second step's branch, and not from the explored work.
#   apply.go, storeExplored, does not save it for a restart either.
# Repeats: 3 of 3. CONTROL=1 leaves out --auto-apply.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set default --allow-apply
land 'echo "*.out" >.gitignore'
flags=(--id r); [ -n "${CONTROL:-}" ] || flags+=(--auto-apply)
must by run "${flags[@]}" -- touch kept report.out
by receipt --json r >ended.json || exit 2
[ "$(jq -r '.ignored_paths[0]' ended.json)" = report.out ] || fail "report.out did not land, and the receipt has $(jq -c '{ignored, ignored_paths}' ended.json)"
