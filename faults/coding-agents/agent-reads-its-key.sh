#!/bin/bash
# A real agent works with a hidden key and no set-up. Its model, which answers only to the key, has it save its
# variables. The fault: the agent cannot reach the model, or the key lands.
# Other cases: codex
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
export CASE=${CASE:-claude} MOCK_CERTIFICATES=$T PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python:$SRC/examples/coding-agents
must test -x "/usr/local/lib/coding-agents/bin/$CASE"
must python3 -m launch
SSL_CERT_FILE=$T/authority.pem up
mkdir bin; ln -s "$BY" bin/branchyard
PATH=$T/bin:$PATH timeout 200 python3 - >id <<'END' || exit 2
import os

from branchyard.cluster import Cluster
from launch import Launcher


def decide(turn):
    command = "cat /proc/[0-9]*/environ 2>/dev/null | grep -az API_KEY >variables; true"
    if not turn.results:
        return ("Bash", {"command": command}) if turn.program == "claude" else ("exec_command", {"cmd": command})


print(Launcher(Cluster.from_environment(), decide).start(os.environ["CASE"], "TASK_1").wait().id)
END
by logs "$(cat id)"
by cat variables >variables || fail "the agent did not reach its model"
must grep -aq API_KEY= variables
! grep -aq key-of-the-mock variables || fail "the agent has read its key"
