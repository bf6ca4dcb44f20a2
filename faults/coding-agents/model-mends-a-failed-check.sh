#!/bin/bash
# A required check fails on the model's first answer. Only the check's output says what is right, and the model must get
# it in the same conversation. The fault: the run ends, and the model never hears of the failure.
# Other cases: codex
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
export CASE=${CASE:-claude} FIRST=${CONTROL:+42}
must test -x "/usr/local/lib/coding-agents/bin/$CASE"
up
mkdir bin; ln -s "$BY" bin/branchyard
PATH=$T/bin:$PATH PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python:$SRC/examples/coding-agents timeout 200 python3 - >id <<'END' || exit 2
import os
import re
import shlex

from branchyard.cluster import Cluster
from launch import Launcher


def decide(turn):
    wanted = re.search(r"the answer is (\d+)", turn.body)
    if not turn.results:
        command = f"echo {os.environ['FIRST'] or 41} >answer"
    elif wanted and len(turn.results) == 1:
        command = f"echo {wanted[1]} >answer && git add answer && git commit -qm Mend"
    else:
        return None
    return ("Bash", {"command": command}) if turn.program == "claude" else ("exec_command", {"cmd": command})


check = 'grep -qx $((6 * 7)) answer || { echo "the answer is $((6 * 7))"; exit 3; }'
launcher = Launcher(Cluster.from_environment(), decide, "--required-check " + shlex.quote(check))
print(launcher.start(os.environ["CASE"], "TASK_1").wait().id)
END
by receipt "$(cat id)"
[ "$(by cat answer)" = 42 ] || fail "the model did not mend its work"
[ "$(by receipt "$(cat id)" --json | jq .attempts)" = 1 ] || fail "the agent was run again"
