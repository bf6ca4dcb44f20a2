#!/usr/bin/env bash
# An agent opens a count, and reads it through that descriptor after a rival has raised it and the branch has moved. It adds one.
# The rival's increment must not be lost, whichever way the agent ends:
#   (none)     it loops on `submit`, and reads its descriptor again in each round
#   equal      the same, where the rival has added one too, so that the agent's write changes nothing
#   resumed    the same in a run from a snapshot, which opens the file again once it has been told twice
#   restart    the same with submit_or_restart
#   sixth      the move begins its sixth attempt, which may not lose
#   dry        it is a dry run, which is then applied
#   failed     it exits 1, and its kept changes are applied
#   snapshot   it takes a snapshot, and another run starts from that and exits
# CONTROL=1 opens the file for each read.
# Other cases: equal resumed restart sixth dry failed snapshot
. "$(dirname "$0")/../lib.sh"
command -v python3 >/dev/null || exit 2
up
land 'echo 0 >n; echo 0 >other'
cat >agent.py <<'END'
import os, subprocess, sys, time
import branchyard
case, control = sys.argv[1:]
def by(verb): return subprocess.run(['branchyard', verb]).returncode
def meet(round):
    open(f'/cache/ready{round}', 'w').close()
    while not os.path.exists(f'/cache/go{round}'): time.sleep(0.05)
def add():
    n = int(open('n').read() if control else os.pread(fd, 9, 0))
    with open('n.new', 'w') as file: print(n + 1, file=file)
    os.rename('n.new', 'n')
by('refresh')
first = not os.path.exists('/cache/go0')
for round in range(4, 0, -1) if case == 'sixth' and first else ():
    open('other').read(); open('work', 'w').close(); meet(round); by('submit')
fd = os.open('n', os.O_RDONLY)
meet(0)
if case == 'sixth' and first: by('submit')
if case == 'restart':
    while branchyard.Branch().submit_or_restart() if first else True:
        add(); first = True
by('refresh')
add()
while case in ('', 'equal') and by('submit'): add()
for told in range(1, 9) if case == 'resumed' else ():
    by('submit')
    if told == 2: fd = os.open('n', os.O_RDONLY)
    add()
if case == 'snapshot': by('snapshot')
sys.exit(case in ('failed', 'snapshot'))
END
case ${CASE:-} in
dry) flags=(--dry-run) ;;
resumed) flags=(--from "$(by run --dry-run -- branchyard snapshot 2>/dev/null)") ;;
*) flags=() ;;
esac
by run --id agent "${flags[@]}" -- python3 -Bc "$(cat agent.py)" "${CASE:-}" "${CONTROL:-}" >said 2>&1 &
agent=$!
rounds=0 raise=10
[ "${CASE:-}" != equal ] || raise=1
[ "${CASE:-}" != sixth ] || rounds='4 3 2 1 0'
for round in $rounds; do
	await 60 by run -- test -e "/cache/ready$round"
	land "echo $round >other$( [ "$round" != 0 ] || echo "; echo $raise >n")"
	land "touch /cache/go$round"
done
wait $agent
case ${CASE:-} in
sixth) grep -q 'committed .* after 6 attempts' said || { cat said; fail "the sixth attempt did not land"; } ;;
dry) by apply agent || fail "the dry run could not be applied" ;;
failed) by apply agent; status=$? ;;
snapshot) by run --from "$(grep '^snap-' said)" -- true; status=$? ;;
esac
[ "${status:-0}" != 2 ] || exit 2
[ "${status:-0} $(by cat n)" != "1 $raise" ] || exit 0 # it was refused
[ "$(by cat n)" = $((raise + 1)) ] || { cat said; fail "adding $raise and 1 to 0 gave $(by cat n)"; }
