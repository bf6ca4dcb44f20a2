"""Submits agents that all increment one file. Conflicts are retried, so no increment is lost.

    PYTHONPATH=python python3 examples/python/race.py
"""

from branchyard.cluster import Cluster

AGENTS = 8

cluster = Cluster.from_environment()
cluster.start("echo 0 > total").wait()
runs = [cluster.start("n=$(cat total); echo $((n + 1)) > total", message="Count one") for _ in range(AGENTS)]
for receipt in (run.wait() for run in runs):
    print(f"{receipt.id} {receipt.outcome} as version {receipt.version} on attempt {receipt.attempts}")
print("total:", int(cluster.read("total")))
