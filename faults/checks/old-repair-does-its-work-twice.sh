#!/usr/bin/env bash
# A repair command or a loop that knows only of conflicts does its work again. A failed check drops no write, so that work is then there
# twice, and here the check would pass on it. Each must end with the work that failed, and a real mend must land if it has asked with --mend.
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo 0 >n; echo first >NEWS'
must by tenant set red --required-check '[ "$(cat n)" != 1 ]'
bump='echo $(($(cat n) + 1)) >n'
kept_once() {
	[ "$(receipt "$1" | jq -r .reason) $(by cat n)" = "check_failed 0" ] || fail "$1 has landed its work twice, or ended otherwise: $(by receipt "$1")"
	by diff "$1" | grep -qx '+1' || fail "$1 has not kept the work that failed: $(by diff "$1")"
}
for id in same submits appends counts; do
	case $id in
	same) repair=$bump ;;
	submits) repair="cat >&2; $bump; branchyard submit" ;;
	appends) repair='echo 2 >n; echo entry >>NEWS' ;;
	counts) repair='echo 2 >n; branchyard counter add releases 1' ;;
	esac
	must by run --detach --tenant red --id $id --repair "$repair" -- sh -c "$bump; echo entry >>NEWS; branchyard counter add releases 1"
	kept_once $id
done

must by branch open --tenant red --id loop
while old=$(by branch exec loop -- cat n) && by branch exec loop -- sh -c "echo $((old + 1)) >n"; do
	by branch commit loop >/dev/null 2>&1 && break
	by branch refresh loop >/dev/null 2>&1
done
kept_once loop

must by run --tenant red --mend --repair 'grep -qx 1 n && sed -i s/1/5/ n' -- sh -c 'echo 1 >n'
must by run --tenant red --mend --repair "[ -z \"\$BRANCHYARD_CHECK\" ] || $bump" -- sh -c 'echo 1 >n'
[ "$(by cat n)" = 2 ] || fail "a command that mends ran twice: $(by cat n)"
for id in plain tested; do
	must by branch open --tenant red --id $id
	must by branch exec $id -- sh -c 'echo 1 >n'
	must by branch exec $id -- cat n
	by branch commit --mend $id >/dev/null 2>&1
	must by branch exec $id -- sed -i s/1/$id/ n
done
must by node stop "$(worker_of tested)"
must by branch exec tested -- cat n
must by branch commit tested
by branch commit plain >/dev/null 2>&1 # it now conflicts
must by branch exec plain -- cat n
must by branch exec plain -- sed -i s/tested/plain/ n
must by branch commit plain
must by verify
