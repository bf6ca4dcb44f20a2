"""How a run ended."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class Conflict:
    """What an attempt lost, and to whom."""

    path: str
    version: int
    run: str


@dataclass(frozen=True)
class Split:
    """Where a run's time and CPU went, in microseconds. The parts of each add up to its total."""

    total_us: int
    waiting_us: int  # for a sandbox, a reservation or its turn
    agent_us: int  # all the rest: the agent and its repairs, with the start of their sandboxes and the commit
    setup_us: int
    checks_us: int
    cpu_us: int
    agent_cpu_us: int
    setup_cpu_us: int
    checks_cpu_us: int


@dataclass(frozen=True)
class Receipt:
    """The one, unchanging account of a run."""

    id: str
    tenant: str
    outcome: str  # "committed", "aborted" or "killed"
    reason: str  # a stable word, such as "exit", "conflict", "dry_run" or "time_limit"
    detail: str  # the reason as a sentence, with the next step
    exit_code: int
    fork: int
    version: int | None  # set when the run committed
    attempts: int
    conflict_aborts: int
    repairs: int
    conflicts: list[Conflict]
    merged: list[str]
    raw: dict[str, Any] = field(repr=False, compare=False)  # every field, as the API sent it
    refreshes: int = 0
    output_masked: bool = False  # a secret in the run's output was replaced by ***
    abridged: bool = False  # it is older than the history that the cluster retains, and its details are gone

    @property
    def committed(self) -> bool:
        return self.outcome == "committed"

    @property
    def split(self) -> Split | None:
        """None if no worker accounted for the run, as when the leader had to end it, or if it is abridged."""
        fields = self.raw | self.raw.get("checks", {})
        waited, before, parked, accepted, ended, setup, checks, cpu, setup_cpu, checks_cpu = (
            int(fields.get(name, 0)) for name in (
                "waitedUs", "waitedBeforeUs", "parkedUs", "acceptedUnixNs", "endedUnixNs", "setupUs", "checkUs",
                "cpuUs", "setupCpuUs", "checkCpuUs"))
        if self.abridged or not self.committed and waited + cpu == 0:
            return None
        others, others_cpu = waited + parked + setup + checks, setup_cpu + checks_cpu
        total, cpu = max(max(ended - accepted, 0) // 1000 + before, others), max(cpu, others_cpu)
        return Split(total, waited + parked, total - others, setup, checks,
                     cpu, cpu - others_cpu, setup_cpu, checks_cpu)

    @staticmethod
    def from_json(raw: dict[str, Any]) -> Receipt:
        return Receipt(
            id=raw["id"], tenant=raw["tenant"], outcome=raw["outcome"],
            reason=raw.get("reason", ""), detail=raw.get("detail", ""), exit_code=raw.get("exitCode", 0),
            fork=int(raw.get("fork", 0)), version=int(raw.get("version", 0)) or None,
            attempts=raw.get("attempts", 0), conflict_aborts=raw.get("conflictAborts", 0),
            repairs=raw.get("repairs", 0), merged=raw.get("merged", []), raw=raw,
            refreshes=raw.get("refreshes", 0), output_masked=raw.get("outputMasked", False),
            abridged=raw.get("abridged", False),
            conflicts=[Conflict(lost.get("path", ""), int(lost.get("version", 0)), lost.get("run", ""))
                       for lost in raw.get("conflicts", [])])
