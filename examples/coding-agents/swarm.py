"""Race real coding agents against a mock model, and count their attempts. See docs/coding-agents.md.

    branchyard up
    PYTHONPATH=python python3 examples/coding-agents/swarm.py claude codex

The agents must be installed as that page says, and the cluster local and empty. Nothing leaves loopback.
"""

import argparse
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from branchyard.cluster import Cluster
from model import Model

# The mock's certificate, and its address: a sandbox reaches 127.0.0.1 through its proxy only without NO_PROXY.
PRELUDE = """printf %s "$AUTHORITY" >/tmp/authority.pem
export NODE_EXTRA_CA_CERTS=/tmp/authority.pem SSL_CERT_FILE=/tmp/authority.pem
unset NO_PROXY no_proxy
"""


def shell(script: str, folder: Path) -> None:
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True, stdout=subprocess.DEVNULL)


def make_certificate(folder: Path) -> None:
    shell("""exec 2>/dev/null; new='openssl req -x509 -newkey rsa:2048 -noenc -days 1'
        $new -subj /CN=trial -keyout authority.key -out authority.pem
        $new -subj /CN=model -keyout model.key -out model.pem -CA authority.pem -CAkey authority.key \\
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE""", folder)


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

    def before_done(task: str) -> None:
        if task not in arrived:
            arrived.add(task)
            together.wait(timeout=300)

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        make_certificate(folder)
        model, places = Model(folder, before_done), make_tree(folder / "tree", options.files, tasks)
        address = f"127.0.0.1:{model.server_port}"
        shell(f"""branchyard import tree
            branchyard tenant set coders --weight 1 --allow-host {address} \\
                --secret ANTHROPIC_API_KEY=mock-key --secret OPENAI_API_KEY=mock-key""", folder)
        env = {"AUTHORITY": (folder / "authority.pem").read_text(),
               "ANTHROPIC_BASE_URL": f"https://{address}", "OPENAI_BASE_URL": f"https://{address}/v1"}

    began, runs = time.monotonic(), []
    for n, task in enumerate(tasks):
        program = options.programs[n % len(options.programs)]
        script = PRELUDE + Path(__file__).with_name(program + ".sh").read_text()
        runs.append((program, cluster.start(["sh", "-c", script, program, f"Resolve {task}, and commit."],
                                            tenant="coders", env=env)))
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
