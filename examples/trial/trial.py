"""Land the work of many slow coding agents on a Go repository, and time other traffic meanwhile.

    branchyard up
    PYTHONPATH=python python3 examples/trial/trial.py REPOSITORY

The repository needs a CHANGELOG.md and a go.sum, and must build with no network. The cluster should be empty.
"""

import argparse
import collections
import concurrent.futures
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from branchyard.cluster import Cluster, Receipt

AGENT = Path(__file__).with_name("agent.sh").read_text()


def shell(script: str, *arguments: str) -> None:
    subprocess.run(["sh", "-ec", script, "sh", *arguments], check=True)


class Background:
    """Another tenant, which starts ten short runs a second whatever became of the earlier ones."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.phase, self.stopped = cluster, "before", threading.Event()
        self.runs: dict[str, list[concurrent.futures.Future[float]]] = collections.defaultdict(list)
        self.thread = threading.Thread(target=self.offer, daemon=True)
        self.thread.start()

    def offer(self) -> None:
        with concurrent.futures.ThreadPoolExecutor(200) as pool:
            while not self.stopped.wait(0.1):
                self.runs[self.phase].append(pool.submit(self.run, time.monotonic()))

    def run(self, offered: float) -> float:
        receipt = self.cluster.start("branchyard counter add background 1", tenant="background").wait()
        if not receipt.committed:
            raise RuntimeError(f"a background run did not commit: {receipt}")
        return time.monotonic() - offered

    def report(self) -> None:
        self.stopped.set()
        self.thread.join()
        for phase, runs in self.runs.items():
            times = sorted(run.result() * 1000 for run in runs)
            print(f"background, {phase}: {len(times)} runs, median {statistics.median(times):.0f} ms, "
                  f"p99 {times[len(times) * 99 // 100]:.0f} ms")


def summarize(what: str, started: float, receipts: list[Receipt], good: list[Receipt]) -> None:
    print(f"{what}: {len(good)} of {len(receipts)} in {time.monotonic() - started:.1f} s; "
          f"at most {max((r.conflict_aborts for r in receipts), default=0)} conflict aborts in one run", flush=True)
    for receipt in receipts:
        if receipt not in good:
            print(f"  {receipt.id}: {receipt.detail}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("repository")
    parser.add_argument("--agents", type=int, default=50)
    parser.add_argument("--think", type=int, default=60, help="seconds")
    parser.add_argument("--skip", default="", help="a pattern of tests to leave out, such as timed ones")
    options = parser.parse_args()

    shell(r"""
        branchyard import "$1"
        { branchyard policy suggest; printf '[[merge]]\npath = "*.go"\nrule = "lines"\n'; } | branchyard policy set -
        branchyard tenant set coders --allow-apply
        branchyard tenant set background
        """, options.repository)
    cluster = Cluster.from_environment()
    # Otherwise every agent would compile the standard library at once.
    for run in [cluster.start("go test -run None ./...", tenant="coders", dry_run=True) for _ in range(4)]:
        run.wait()
    background = Background(cluster)
    time.sleep(options.think / 4)

    background.phase, started = "exploring", time.monotonic()
    runs = [cluster.start(["sh", "-c", AGENT, "agent.sh", str(number), str(options.think), options.skip],
                          id=f"explore-{number}", tenant="coders", dry_run=True)
            for number in range(1, options.agents + 1)]
    explored = [run.wait() for run in runs]
    passed = [receipt for receipt in explored if receipt.reason == "dry_run" and receipt.exit_code == 0]
    summarize("passed their tests", started, explored, passed)

    background.phase, started = "landing", time.monotonic()
    # Each check reads all the code that the others change. Reserving it makes them take turns instead of losing.
    runs = [cluster.apply(receipt.id, tenant="coders", depends=["go.mod"], check="go build -o /dev/null ./...",
                          reserve=["**/*.go"], message=f"Land {receipt.id}") for receipt in passed]
    applied = [run.wait() for run in runs]
    landed = [receipt for receipt in applied if receipt.committed]
    summarize("landed", started, applied, landed)
    background.report()

    with tempfile.TemporaryDirectory() as exported:
        shell("""
            branchyard export --git "$1"; cd "$1"; git fsck --strict
            test "$(grep -c 'Add Agent' CHANGELOG.md)" = "$2"
            test "$(git grep '^const Agent' | wc -l)" = "$2"
            test "$(git grep '^example.com/agent' | wc -l)" = "$2"
            for commit in $(git rev-list --reverse HEAD); do git checkout -q "$commit"; go build ./...; done
            echo "every exported commit builds"
            """, exported, str(len(landed)))
    return 0 if len(landed) == options.agents else 1


if __name__ == "__main__":
    sys.exit(main())
