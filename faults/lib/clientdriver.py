"""The Python client's driver, as internal/check/clientrules describes it."""

import itertools
import sys

from branchyard.cluster import Cluster, ClusterError, HistoryChanged, NeedsRepair, OutcomeUnknown, Refused

AGENT = 'printf working; echo done >"$BRANCHYARD_RUN"'
KINDS = {OutcomeUnknown: "unknown", Refused: "refused", HistoryChanged: "history", NeedsRepair: "conflict"}


def step(cluster: Cluster, verb: str, name: str) -> str:
    match verb:
        case "start" | "queue":
            cluster.start(AGENT, id=name, queue=verb == "queue")
        case "open":
            cluster.open(id=name)
        case "campaign":
            cluster.start_campaign(name, [{"id": f"{name}-{n}", "command": AGENT} for n in (1, 2)])
        case "retry":
            cluster.campaign(name).retry()
        case "finish":
            return str(cluster.campaign(name).wait().committed)
        case "wait":
            return cluster.run(name).wait().outcome
        case "kill":
            return cluster.run(name).kill().outcome
        case "tenant":
            cluster.call("SetTenant", {"tenant": {"name": name, "weight": 2}})
            return "set"
        case "exec":
            return cluster.branch(name).exec(["tee", name], stdin=b"typed").stdout.decode()
        case "commit":
            return cluster.branch(name).commit().outcome
        case "logs":
            return b"".join(piece.data for piece in cluster.run(name).logs(follow=True) if not piece.stderr).decode()
        case "diff":
            return " ".join(":".join([path, *(str(len(side.data) if side else 0) for side in (before, after))])
                            for path, before, after, _ in cluster.run(name).diff())
        case "files":
            return " ".join(sorted(f"{path}:{len(file.data)}" for path, file in cluster.files(name)))
        case "watch":
            return " ".join(str(commit.version) for commit in itertools.islice(cluster.watch(after=0), int(name)))
        case "import":
            return cluster.import_files({f"in{name}/empty": "", f"in{name}/large": bytes(9 << 20)}, id=name).outcome
        case _:
            sys.exit(f"no such step: {verb}")
    return "started"


def main() -> None:
    cluster = Cluster.from_environment(float(sys.argv[1]))
    for text in sys.argv[2:]:
        try:
            print(step(cluster, *text.split(":")))
        except ClusterError as error:
            print(error, file=sys.stderr)
            print(KINDS.get(type(error), error.code).replace("unauthenticated", "unavailable"))


main()
