#!/usr/bin/env bash
# A program has NEWS (rule `append`) open with "r+", and has added one line of two. A rival's entry lands, and a repair merges the file.
# The second line must not overwrite that entry. With CASE=dropped a command is writing `> gen.txt` when a refresh drops its change, and
# the rest of its output must not go into the rival's file. With CASE=truncated or created it has written nothing yet.
# With CASE=append the descriptor has O_APPEND, and must go on working. With CASE=unwritten it has only gone to the end of NEWS.
# CASE=run has a run do the writing, which must land both lines. CONTROL=1 lets the writer finish before the branch moves.
# Other cases: dropped truncated created append unwritten run
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
land 'echo start >NEWS; echo 1 >other'
[ "${CASE:-}" = created ] || land 'seq 100 110 >gen.txt'
if [ "${CASE:-}" = run ]; then
	rest='branchyard refresh; echo mine2 >&3'
	[ -z "${CONTROL:-}" ] || rest='echo mine2 >&3; exec 3>&-; branchyard refresh'
	by run -- sh -c "branchyard refresh; exec 3<>NEWS; cat <&3; echo mine1 >&3
		touch /cache/half; until [ -e /cache/go ]; do sleep 0.05; done; $rest; true" >said 2>&1 &
	agent=$!
	land "for _ in \$(seq 1200); do [ ! -e /cache/half ] || break; sleep 0.05; done; echo the entry of a rival >>NEWS"
	land 'touch /cache/go'
	wait $agent || { cat said; fail "the run failed"; }
	[ "$(by cat NEWS | paste -sd'|')" = 'start|the entry of a rival|mine1|mine2' ] || fail "NEWS has $(by cat NEWS | paste -sd'|')"
	exit 0
fi
branch=$(by branch open) || exit 2
inside() { must by branch exec "$branch" -- sh -ec "$1"; }
await() { echo "for _ in \$(seq 1200); do [ ! -e /tmp/$1 ] || break; sleep 0.05; done"; }
finish="touch /tmp/go; $(await finished)"
case ${CASE:-} in
dropped) begin='exec >gen.txt; echo mine1' ;;
truncated | created) begin='exec >gen.txt' ;;
append) begin='exec >>NEWS; echo mine1' ;;
unwritten) begin='exec 1<>NEWS; cat <&1 >/dev/null' ;;
*) begin='exec 1<>NEWS; cat <&1 >/dev/null; echo mine1' ;;
esac
inside "cat other; (set +e; $begin; touch /tmp/half; $(await go); echo mine2; touch /tmp/finished) >/dev/null 2>&1 & $(await half)"
[ -z "${CONTROL:-}" ] || inside "$finish"
if [[ $begin = *gen.txt* ]]; then
	land 'seq 200 210 >gen.txt'
	must by branch refresh "$branch"
else
	land 'echo the entry of a rival >>NEWS; echo 2 >other'
	by branch commit "$branch" >said 2>&1
	[ $? = 6 ] || { cat said; exit 2; }
fi
inside "cat other; $finish"
by branch commit "$branch" >said 2>&1
if [[ $begin = *gen.txt* ]]; then
	[ "$(by cat gen.txt)" = "$(seq 200 210)" ] || fail "half of a dropped write landed inside the rival's file: $(by cat gen.txt | xargs)"
else
	by cat NEWS >landed
	grep -qx 'the entry of a rival' landed || fail "an acknowledged entry was overwritten: $(paste -sd'|' landed)"
	[ "${CASE:-}" != append ] || grep -qx mine2 landed || fail "an append was lost: $(paste -sd'|' landed)"
fi
