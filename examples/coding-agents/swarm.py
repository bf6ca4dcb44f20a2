"""Race real coding agents against a mock model, and count their attempts. See examples/README.md.

    branchyard up
    PYTHONPATH=python python3 examples/coding-agents/swarm.py claude codex

The agents must be installed as that page says, and the cluster local and empty. Nothing leaves loopback.
"""

import argparse
import json
import re
import secrets
import sys
import tempfile
import threading
import time
from pathlib import Path

from branchyard.cluster import Cluster
from launch import Launcher, shell
from model import Call, Turn


def commit(task: str, path: str) -> str:
    return f"git status --short && git diff && git add {path} && git commit -m 'Resolve {task}'"


def claude_calls(task: str, path: str) -> list[Call]:
    return [
        ("Bash", {"command": "ls && find . -name '*_test.go' | head"}),
        ("Bash", {"command": f"grep -rn {task} ."}),
        ("Bash", {"command": f"rg -n {task}"}),
        ("Glob", {"pattern": "**/file1?.go"}),
        ("Grep", {"pattern": task}),
        ("Grep", {"pattern": task, "output_mode": "content", "-n": True, "-C": 2, "glob": "*.go"}),
        ("Grep", {"pattern": task.lower(), "output_mode": "count", "-i": True, "type": "go"}),
        ("Read", {"file_path": f"/workspace/{path}"}),
        ("Edit", {"file_path": f"/workspace/{path}", "old_string": f"TODO {task}", "new_string": f"Done {task}"}),
        ("Bash", {"command": commit(task, path)}),
    ]


def codex_calls(task: str, path: str) -> list[Call]:
    patch = f"*** Begin Patch\n*** Update File: {path}\n@@\n-// TODO {task}\n+// Done {task}\n*** End Patch"
    return [("exec_command", {"cmd": command}) for command in (
        " ls && rg --files -g '*_test.go' | head", f"rg -n {task}", f"sed -n 1,80p {path}",
        f"apply_patch <<'END'\n{patch}\nEND", commit(task, path))]


def make_tree(root: Path, files: int, tasks: list[str]) -> dict[str, str]:
    """Return the file that each task is in."""
    paths = [f"src/part{n % 200}/file{n}{'_test' * (n % 10 == 9)}.go" for n in range(files)]
    places = dict(zip(tasks, paths))
    for n, path in enumerate(paths):
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        todo = f"// TODO {tasks[n]}\n" if n < len(tasks) else ""
        (root / path).write_text(f"package part\n\n{todo}func Value{n}() int {{ return {n} }}\n")
    (root / "README.md").write_text("# Trial\n")
    (root / ".gitignore").write_text("*.o\n")
    return places


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", nargs="+", choices=["claude", "codex"], help="agents take turns among these")
    parser.add_argument("--agents", type=int, default=8)
    parser.add_argument("--files", type=int, default=12_000)
    options = parser.parse_args()
    cluster = Cluster.from_environment()
    tasks = [f"TASK_{secrets.randbelow(10**9):09}" for _ in range(options.agents)]

    # The worst case: every agent has searched and edited, and the README changes, before any of them exits.
    def change_readme() -> None:
        cluster.start("date >>README.md").wait()

    together = threading.Barrier(len(tasks), change_readme)
    arrived: set[str] = set()

    def decide(turn: Turn) -> Call | None:
        # It learns which file to edit only from the agent's search.
        found = re.search(rf"(src/[\w/.]+):\d+:// TODO {turn.task}\b", json.dumps(turn.results))
        calls = claude_calls if turn.program == "claude" else codex_calls
        if rest := calls(turn.task, found[1] if found else "not-found")[len(turn.results):]:
            return rest[0]
        if turn.task not in arrived:
            arrived.add(turn.task)
            together.wait(timeout=300)
        return None

    with tempfile.TemporaryDirectory() as name:
        places = make_tree(Path(name, "tree"), options.files, tasks)
        shell("branchyard import tree", Path(name))
    launcher = Launcher(cluster, decide)
    model = launcher.model

    began, runs = time.monotonic(), []
    for n, task in enumerate(tasks):
        program = options.programs[n % len(options.programs)]
        runs.append((program, launcher.start(program, task)))
    attempts, landed = 0, 0
    for task, (program, run) in zip(tasks, runs):
        receipt = run.wait()
        done = f"Done {task}".encode() in cluster.read(places[task]) and receipt.raw.get("message") == f"Resolve {task}"
        attempts, landed = attempts + receipt.attempts, landed + done
        print(program, receipt.id, receipt.outcome, f"attempts={receipt.attempts}", f"done={done}",
              *[lost.path for lost in receipt.conflicts[:3]])
    print(f"{landed} of {len(tasks)} landed in {attempts} attempts, {len(model.turns)} model calls",
          f"and {time.monotonic() - began:.1f} s", *model.failures)
    return 0 if landed == attempts == len(tasks) and not model.failures else 1


if __name__ == "__main__":
    sys.exit(main())
