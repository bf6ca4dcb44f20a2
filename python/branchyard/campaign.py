"""Campaigns: named groups of runs that the cluster stores, and starts as their turns come."""

from __future__ import annotations

import base64
import gzip
import io
import json
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

# A command, or the fields of a line of a campaign's file: "command", and perhaps "id", "env", "message" and "after".
# A command that is a string is given to `sh -c`.
CampaignRun = str | Sequence[str] | Mapping[str, Any]


@dataclass(frozen=True)
class Failure:
    """How many runs ended with one reason and exit code, and the ids of the first few."""

    reason: str
    exit_code: int
    count: int
    runs: list[str]


@dataclass(frozen=True)
class CampaignStatus:
    """Counts each run once, by its latest try. `state` is "running", "paused" or "done"."""

    name: str
    tenant: str
    state: str
    total: int
    queued: int
    live: int
    committed: int
    aborted: int
    killed: int
    dry_runs: int
    failures: list[Failure]

    @property
    def succeeded(self) -> bool:
        """Whether every run has committed, or was a dry run whose agent succeeded."""
        return self.committed + self.dry_runs == self.total

    @staticmethod
    def from_json(fields: Mapping[str, Any]) -> CampaignStatus:
        counts = {name: fields.get(name, 0) for name in ("total", "queued", "live", "committed", "aborted", "killed")}
        failures = [Failure(item["reason"], item.get("exitCode", 0), item["count"], item.get("runs", []))
                    for item in fields.get("failures", [])]
        return CampaignStatus(fields["name"], fields["tenant"], fields["state"], dry_runs=fields.get("dryRuns", 0),
                              failures=failures, **counts)


class Campaign:
    """A campaign, by its name. Each method is that of `branchyard campaign`."""

    def __init__(self, call: Callable[[str, dict[str, Any]], Any], name: str, tenant: str) -> None:
        self._call, self.name, self.tenant = call, name, tenant

    def status(self) -> CampaignStatus:
        """Count the runs."""
        return self._get(wait=False)

    def wait(self, progress: Callable[[CampaignStatus], object] | None = None) -> CampaignStatus:
        """Wait until every run has ended, whatever the outcomes. Until then, call `progress` twice a second."""
        while (status := self._get(wait=True)).state != "done":
            if progress:
                progress(status)
        return status

    def pause(self) -> CampaignStatus:
        """Start no more runs. Those that are live go on."""
        return self._control("PAUSE")

    def resume(self) -> CampaignStatus:
        """Undo `pause`."""
        return self._control("RESUME")

    def cancel(self) -> CampaignStatus:
        """Kill each run that has not ended."""
        return self._control("CANCEL")

    def retry(self) -> CampaignStatus:
        """Queue each run that failed or was killed again. Its id is the first one, with ".retry" and a count."""
        return self._control("RETRY")

    def remove(self) -> CampaignStatus:
        """Forget a campaign that is done. Its runs keep their receipts."""
        return self._control("REMOVE")

    def _get(self, wait: bool) -> CampaignStatus:
        request = {"name": self.name, "tenant": self.tenant, "wait": wait}
        return CampaignStatus.from_json(self._call("GetCampaign", request))

    def _control(self, action: str) -> CampaignStatus:
        request = {"name": self.name, "tenant": self.tenant, "action": "ACTION_" + action,
                   "fenceId": secrets.token_hex(12)}
        return CampaignStatus.from_json(self._call("ControlCampaign", request))


def encode_runs(runs: Iterable[CampaignRun]) -> str:
    """Return a campaign's file as a request carries it."""
    if isinstance(runs, (str, Mapping)):
        raise TypeError("a campaign needs a list of runs, not one run")
    compressed = io.BytesIO()
    with gzip.GzipFile(fileobj=compressed, mode="wb", compresslevel=1, mtime=0) as file:
        for run in runs:
            line = dict(run) if isinstance(run, Mapping) else {"command": run}
            if isinstance(line.get("command"), str):
                line["command"] = ["sh", "-c", line["command"]]
            file.write(json.dumps(line).encode() + b"\n")
    return base64.b64encode(compressed.getvalue()).decode()
