"""Show Claude Code and Codex following a rival's commits, each in one conversation. See examples/README.md.

    branchyard up
    PYTHONPATH=python python3 examples/coding-agents/follow.py claude codex

The agents must be installed as that page says, and the cluster local. Nothing leaves loopback.
"""

import argparse
import re
import secrets
import sys

from branchyard.cluster import Cluster
from launch import Launcher
from model import Call, Turn


def decide(cluster: Cluster, turn: Turn, finished: set[str]) -> Call | None:
    """Copy a number from one file to another. A rival changes both meanwhile, and the number again at the end.

    The model reads the number only once. It learns the later ones, and that its edit was dropped, only from refreshes.
    """
    task = turn.task
    numbers = re.findall(r"number=(\d+)", turn.body)
    copy = f"echo copy={max(numbers, default='')} >>{task}/copy"
    command = None
    match len(turn.results):
        case 0:
            command = f"cat {task}/source"
        case 1:
            command = copy
        case 2:
            cluster.start(f"echo number=2 >{task}/source; echo rival >>{task}/copy").wait()
            command = "true"
        case 3 if f"Your change to {task}/copy was dropped" in turn.body:
            command = copy
        case 4 if task not in finished:
            finished.add(task)
            cluster.start(f"echo number=3 >{task}/source").wait()
        case 4:
            command = f"{copy} && git commit -qam 'Resolve {task}'"
    if command is None:
        return None
    return ("Bash", {"command": command}) if turn.program == "claude" else ("exec_command", {"cmd": command})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", nargs="+", choices=["claude", "codex"])
    parser.add_argument("--check", action="store_true", help="require a check, which the conversation outlives")
    options = parser.parse_args()
    cluster, finished = Cluster.from_environment(), set[str]()
    launcher = Launcher(cluster, lambda turn: decide(cluster, turn, finished), "--required-check true" * options.check)

    failed = False
    for program in options.programs:
        task = f"TASK_{secrets.randbelow(10**9):09}"
        cluster.start(f"mkdir {task}; echo number=1 >{task}/source; touch {task}/copy").wait()
        receipt = launcher.start(program, task).wait()
        landed, calls = cluster.read(f"{task}/copy").decode().split(), launcher.model.turns.count(task)
        print(program, receipt.id, receipt.outcome, f"refreshes={receipt.refreshes} model_calls={calls}", *landed)
        failed = failed or landed != ["rival", "copy=2", "copy=3"] or calls != 7
    print(*launcher.model.failures, end="")
    return int(failed or bool(launcher.model.failures))


if __name__ == "__main__":
    sys.exit(main())
