#!/usr/bin/env bash
# `diff` should show all that `apply` would land, as a patch that git takes. With `* text=auto`, a run that turns an agent's CRLF file into LF
# (dos2unix, a formatter) gets a bare `diff --git` line for it: the change is not shown, and `git apply` refuses the whole patch,
# with the run's other edits. `apply` then rewrites every line. Release 0.4 shows the change.
# Breaks: S11, "`diff` shows all that `apply` would land"; G15, "`branchyard diff fix-42 | git apply` gives the same changes".
# Cause: internal/cli/gitbridge/patch.go, Clean (read): it makes both sides equal, and the header is still printed.
#   New with the fix of patch-of-crlf-file-does-not-apply.
# Repeats: 3 of 3. CONTROL=1 has no .gitattributes.
. "$(dirname "$0")/../lib.sh"
up
[ -n "${CONTROL:-}" ] || land 'printf "* text=auto\n*.bat text eol=crlf\n" > .gitattributes'
land 'printf "a\r\nb\r\n" > build.bat; echo old > main.c'
must by run --dry-run --id fix -- sh -ec 'sed -i "s/\r//" build.bat; echo new > main.c'
must by export --git mirror
by diff fix >fix.patch || exit 2
cat -A fix.patch
git -C mirror apply ../fix.patch || fail "git apply refuses the patch, which has no hunk for build.bat"
grep -qx new mirror/main.c || fail "the patch lacks the edit"
