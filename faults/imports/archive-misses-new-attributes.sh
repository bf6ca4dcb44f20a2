#!/usr/bin/env bash
# What git tells a run should be current when it commits. `git archive HEAD src` does not record that there was no .gitattributes, so a run lands a release
# archive with a file that an earlier commit had marked export-ignore.
# CASE=add: `git add PATH` says that an unchanged file exists, and the run lands after its deletion.
# CASE=ignore: so does `git check-ignore`, which says that a file is tracked. The other cases ask in other words.
# Breaks: S1 and G5: reads, with missing paths and metadata, were current at the commit. The receipt names no exception.
# Cause: internal/worker/sandbox/gitshim/traits.go (read; not traced further): archive records only what it shows, and not the attributes files that it looks for
#   in the tree; add and check-ignore answer from the index, and do not have `describes`.
# Repeats: 3 of 3. CONTROL=1 has the rival commit first.
# Other cases: add ignore stdin restore commit stash checkout
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo a > src/public; echo b > src/internal'
land 'echo internal > .gitignore'
case ${CASE:-} in
add) ask='git add src/public 2>/dev/null && echo present || echo missing' rival='rm src/public' ;;
ignore) ask='git check-ignore -q src/internal && echo ignored || echo tracked' rival='rm src/internal' ;;
stdin) ask='echo src/internal | git check-ignore --stdin || echo tracked' rival='rm src/internal' ;;
restore | checkout) ask="git $CASE -- src/public 2>/dev/null && echo present || echo missing" rival='rm src/public' ;;
stash) ask='git stash push -q src/public >/dev/null 2>&1 && echo present || echo missing' rival='rm src/public' ;;
commit) ask='git commit -q --allow-empty -m x src/public 2>/dev/null && echo present || echo missing' rival='rm src/public' ;;
*) ask='git archive HEAD src | tar t | xargs' rival='echo "src/internal export-ignore" >> .gitattributes' ;;
esac
[ -z "${CONTROL:-}" ] || land "$rival"
must by branch open --id mine
must by branch exec mine -- sh -c "($ask) > answer"
[ -n "${CONTROL:-}" ] || land "$rival"
by branch commit mine; case $? in 0) ;; 6) exit 0 ;; *) exit 2 ;; esac
now=$(by run --dry-run -- sh -c "$ask" 2>/dev/null)
[ "$(by cat answer)" = "$now" ] || fail "the run landed '$(by cat answer)', but at its commit point git answers '$now'"
