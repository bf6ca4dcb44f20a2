#!/usr/bin/env bash
# An agent commits `git mv a b`, and a rival edits a. The refresh drops both ends of the rename, and so must HEAD and the index,
# or a later `git reset --hard` brings b back. CASE=mode: under the rule `lines`, a rival's chmod makes the refresh drop the agent's edit.
# CASE=equal: both add the same line under `append`. The file has both, and so must the agent's commit. CONTROL=1 leaves out the reset.
# Other cases: mode equal
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n[[merge]]\npath = "tool"\nrule = "lines"\n' >policy.toml; must by policy set policy.toml
land 'echo old > a; echo first > NEWS; seq 9 > tool; echo one > other'
case ${CASE:-} in
mode) mine='sed -i s/2/two/ tool' rival='chmod +x tool' ;;
equal) mine='echo bump >> NEWS' rival=$mine ;;
*) mine='git mv a b' rival='echo fix >> a' ;;
esac
x() { by branch exec mine -- sh -ec "$1" </dev/null; }
must by branch open --id mine
must x "$mine; git commit -am mine"
land "$rival"
by branch refresh mine || exit 2
look='grep -r "" a b NEWS tool 2>/dev/null | sort'
x "$look" >before
x 'git status --short'
[ -n "${CONTROL:-}" ] || must x 'echo experiment >> other; git reset --hard'
by branch commit mine || exit 0
must by export out
(cd out && sh -c "$look") >landed
diff before landed || fail "the agent had committed all its work, and yet 'git reset --hard' changed what landed"
