#!/usr/bin/env bash
# A command moves files from the workspace to $HOME while `snapshot --keep` runs. The snapshot must have each in one place or the other.
# With CASE=back they go the other way, and with CASE=within from one kept folder to another. With CASE=inside the agent takes the snapshot itself.
# With CASE=mapped a workspace file is mapped for writing, so saving the branch needs a pause of its own.
# With CASE=failed the folder cannot be saved, and the command must go on.
# Breaks, if it fails: docs/snapshots.md, a snapshot is of one moment.
# Other cases: back within inside mapped failed
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >mapped'
case ${CASE:-} in
back) from=/home/agent/in to=/workspace/done ;;
within) from=/home/agent/z to=/home/agent/a ;;
*) from=/workspace/in to=/home/agent/done ;;
esac
# The mover never rests, so that a snapshot meets it at any speed: it turns round once it has moved them all.
prepare="mkdir $from $to; cd $from; seq 300 | split -l1 -a3; head -c 50M /dev/urandom >~/m-weights"
mover="touch /tmp/moving; until [ -e /tmp/stop ]; do for f in $from/*; do mv \$f $to; done; for f in $to/*; do mv \$f $from; done; done"
started='until [ -e /tmp/moving ]; do sleep 0.01; done'
if [ "${CASE:-}" = inside ]; then
	snapshot=$(by run --dry-run -- sh -ec "$prepare; ($mover) & $started; branchyard snapshot --keep ~" 2>said) || { cat said; fail 'the run failed'; }
else
	id=$(by branch open) || exit 2
	must by branch exec "$id" -- sh -ec "$prepare"
	[ "${CASE:-}" != failed ] || must by branch exec "$id" -- truncate -s 300M /home/agent/too-large
	[ "${CASE:-}" != mapped ] || must by branch exec "$id" -- sh -c 'python3 -c "
import mmap, os
pages = mmap.mmap(os.open(\"mapped\", os.O_RDWR), 1)
while True: pages[0] = 49" >/dev/null 2>&1 & until grep -q 1 mapped; do sleep 0.01; done'
	by branch exec "$id" -- sh -ec "$mover" </dev/null &
	must by branch exec "$id" -- sh -c "$started"
	snapshot=$(by branch snapshot "$id" --keep /home/agent)
	must by branch exec "$id" -- touch /tmp/stop
	wait $! || fail 'the command did not go on'
	[ "${CASE:-}" != failed ] || { [ -z "$snapshot" ] || fail 'a snapshot passed its limit'; exit 0; }
	[ -n "$snapshot" ] || fail 'the snapshot was refused'
	must by branch close "$id"
fi
# One file may be caught between its copy and its removal, and so be in both.
read -r names files < <(by run --dry-run --from "$snapshot" -- sh -c "(ls $from; ls $to) >/tmp/all; echo \$(sort -u /tmp/all | wc -l) \$(wc -l </tmp/all)" 2>/dev/null)
[ "$names" = 300 ] && [ "$files" -le 301 ] || fail "the snapshot has $files files, with $names of the 300 names"
