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

    @property
    def committed(self) -> bool:
        return self.outcome == "committed"

    @staticmethod
    def from_json(raw: dict[str, Any]) -> Receipt:
        return Receipt(
            id=raw["id"], tenant=raw["tenant"], outcome=raw["outcome"],
            reason=raw.get("reason", ""), detail=raw.get("detail", ""), exit_code=raw.get("exitCode", 0),
            fork=int(raw.get("fork", 0)), version=int(raw.get("version", 0)) or None,
            attempts=raw.get("attempts", 0), conflict_aborts=raw.get("conflictAborts", 0),
            repairs=raw.get("repairs", 0), merged=raw.get("merged", []), raw=raw,
            refreshes=raw.get("refreshes", 0), output_masked=raw.get("outputMasked", False),
            conflicts=[Conflict(lost.get("path", ""), int(lost.get("version", 0)), lost.get("run", ""))
                       for lost in raw.get("conflicts", [])])
