#!/usr/bin/env bash
# Nodes and programs from before 0.6 are refused before they do harm, and are told what to do. The plain case is 0.5.
# With CASE=unfinished, a worker of 0.5 is left over from an upgrade to 0.6 when this one begins.
# Breaks, if it fails: docs/operations.md, "Upgrades".
# Other cases: 0.4 0.3 0.1 unfinished
. "$(dirname "$0")/../lib.sh"
. "$LIB/image.sh"
case ${CASE:-} in 0.1) OLD=${BY_OLD:?} ;; 0.3) OLD=${BY_03:?} ;; 0.4) OLD=${BY_04:?} ;; *) OLD=${BY_05:?} ;; esac
# refused TEXT COMMAND...
refused() {
	! timeout 60 "${@:2}" >said 2>&1 || fail "${*:2} was not refused"
	grep -q "$1" said || fail "${*:2} said: $(cat said)"
}
# told NODE is true once its own log, or another's that names it, says what to do.
told() {
	local text='has an older version than the cluster allows: start it with'
	grep -q "$text" "cluster/logs/$1.log" || grep -q "$1 $text" cluster/logs/*.log
}
# kept_out PROGRAM NODE starts a node, which must be told of the older version and never serve.
kept_out() {
	truncate -s 0 cluster/logs/*.log
	"$1" node start "$2" >/dev/null 2>&1 & local starter=$!
	within 60 told "$2" || fail "$2 was let in, or was not told why not"
	[ -n "$(running $starter)" ] || fail "$2 serves"
	kill -KILL $starter
}
must "$OLD" up --stores 1 --gateways 1 --workers 2
must "$OLD" run -- sh -c 'echo precious >file'

if [ "${CASE:-}" = unfinished ]; then
	for program in "${BY_06:?}" "$BY"; do
		for node in store-1 sequencer-{1,2,3} worker-1 gateway-1; do must by node stop $node; must "$program" node start $node; done
	done
	within 60 told worker-2 || fail "the worker of 0.5 was not told"
	for n in $(seq 10); do
		land "echo $n >file; branchyard snapshot"
		by run --id "run-$n" -- true >/dev/null 2>&1 || fail "a run failed beside the old worker"
		[ "$(by receipt "run-$n" --json | jq -r .worker)" = worker-1 ] || fail "a worker of 0.5 took a run"
	done
	exit 0
fi

# This program beside the old cluster.
refused 'take the backup with the program that they run' "$BY" backup saved
refused 'older version' "$BY" rotate certificates
[[ ${CASE:-} != 0.[13] ]] || refused 'older version' "$BY" rotate token
for node in gateway-1 store-1; do
	must by node stop $node
	kept_out "$BY" $node
	must by node stop $node
	must "$OLD" node start $node
done
"$OLD" run -- grep precious file || fail "the old cluster does not go on after a wrong start"

# The old program beside this cluster.
must "$OLD" down
must by up
mkdir folder repo; echo stale >folder/file; must git init repo
for command in 'backup saved' 'import folder' 'export --git repo' 'run -- rm file'; do
	# shellcheck disable=SC2086 # it is split on purpose
	refused 'this program is older than the cluster: use one of' "$OLD" $command
done
[ ! -e saved ] || fail "a refused backup left a file"
for node in worker-2 sequencer-1; do
	await 30 grep -q release cluster/data/$node/OWNER
	must by node stop $node
	refused 'or later' "$OLD" node start $node
	mv cluster/data/$node aside
	kept_out "$OLD" $node
	if [ $node = sequencer-1 ]; then # with it, the other two would still have a majority
		make_image tools.tar first; must by image add tools tools.tar
		pid=$(pid_of sequencer-2); kill -STOP "$pid"
		timeout 3 "$BY" tenant set red; status=$?
		kill -CONT "$pid"
		[ $status != 0 ] || fail "an old sequencer votes"
	fi
	must by node stop --kill $node
	rm -r cluster/data/$node; mv aside cluster/data/$node
	must by node start $node
done
must by rotate token
must by tenant list
must by rotate certificates
timeout 30 "$OLD" up
must by down
by up || fail "the cluster does not come up after the old program's \`up\`"
by image list | grep -q tools || fail "the image is gone"
[ "$(by cat file)" = precious ] || fail "the file was changed"
by verify || fail "verify fails"
