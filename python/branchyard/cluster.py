"""Submit runs to a cluster, and read what they committed."""

from __future__ import annotations

import base64
import json
import os
import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from .errors import ClusterError, OutcomeUnknown, Refused
from .receipt import Conflict, Receipt
from .transport import Transport

__all__ = ["Cluster", "ClusterError", "Conflict", "OutcomeUnknown", "Receipt", "Refused", "Run"]

# A list is a program and its arguments. A string is given to `sh -c`.
Command = str | Sequence[str]


class Run:
    """A run that the cluster has accepted."""

    def __init__(self, cluster: Cluster, id: str) -> None:
        self._cluster, self.id = cluster, id

    def wait(self) -> Receipt:
        """Wait for the run to end, however long it takes."""
        return Receipt.from_json(self._cluster.call("GetRun", {"id": self.id, "wait": True})["receipt"])

    def poll(self) -> Receipt | None:
        """Return the receipt, or None while the run is live."""
        receipt = self._cluster.call("GetRun", {"id": self.id}).get("receipt")
        return Receipt.from_json(receipt) if receipt else None

    def kill(self) -> Receipt:
        """End the run and discard its branch, unless it has ended already."""
        self._cluster.call("Kill", {"id": self.id})
        return self.wait()


class Cluster:
    """A client. It is safe to share between threads.

    It moves to the next gateway when one fails, waits as refusals ask, and gives up after `patience` seconds.
    """

    def __init__(self, addresses: Sequence[str], token: str, patience: float = 30) -> None:
        self._transport = Transport([addresses] if isinstance(addresses, str) else addresses, token, patience)

    @staticmethod
    def from_environment(patience: float = 30) -> Cluster:
        """Find the cluster as the command line does: by BRANCHYARD_ADDR and BRANCHYARD_TOKEN, or BRANCHYARD_DIR."""
        token = os.environ.get("BRANCHYARD_TOKEN", "").strip()
        if addresses := os.environ.get("BRANCHYARD_ADDR", "").replace(",", " ").split():
            if not token:
                raise ValueError("BRANCHYARD_ADDR is set, so BRANCHYARD_TOKEN is needed too")
            return Cluster(addresses, token, patience)
        state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
        folder = Path(os.environ.get("BRANCHYARD_DIR") or state / "branchyard")
        if not (folder / "cluster.json").exists():
            raise FileNotFoundError(f"no cluster in {folder}: start one with `branchyard up`, "
                                    "or set BRANCHYARD_ADDR and BRANCHYARD_TOKEN")
        members = json.loads((folder / "cluster.json").read_bytes())["members"]
        return Cluster([member["http_address"] for member in members if member["role"] == "gateway"],
                       token or (folder / "admin.token").read_text().strip(), patience)

    def start(self, command: Command, *, id: str = "", tenant: str = "", message: str = "",
              env: Mapping[str, str] | None = None, stdin: bytes | None = None, timeout: float = 0,
              max_attempts: int = 0, reserve: Sequence[str] = (), repair: Command = (), dry_run: bool = False,
              socket_only: bool = False) -> Run:
        """Start an agent. The options are those of `branchyard run`, and starting an id again starts nothing."""
        return self._start({
            "id": id, "tenant": tenant, "command": _argv(command), "message": message,
            "env": [f"{name}={value}" for name, value in (env or {}).items()],
            "stdin": None if stdin is None else base64.b64encode(stdin).decode(), "timeoutMs": round(timeout * 1000),
            "maxAttempts": max_attempts, "reserve": _patterns(reserve), "repairCommand": _argv(repair),
            "dryRun": dry_run, "socketOnly": socket_only,
        })

    def apply(self, run: str, *, id: str = "", tenant: str = "", message: str = "",
              depends: Sequence[str] = (), check: Command = (), reserve: Sequence[str] = ()) -> Run:
        """Start a run that lands the changes that an ended run kept."""
        return self._start({"id": id, "tenant": tenant, "message": message, "reserve": _patterns(reserve),
                            "apply": {"run": run, "depends": _patterns(depends), "check": _argv(check)}})

    def revert(self, run: str, *, id: str = "", message: str = "") -> Run:
        """Start a run that undoes another's commit."""
        return self._start({"id": id, "message": message, "revert": {"run": run}})

    def head(self) -> int:
        """Return the newest version."""
        return int(self.call("GetHead", {}).get("version", 0))

    def read(self, path: str, at: int | None = None) -> bytes:
        """Return a file of at most 16 MiB."""
        return base64.b64decode(self.call("Read", {"path": _quote(path), "at": at}).get("data", ""))

    def counter(self, key: str, at: int | None = None) -> int:
        """Return a counter's value."""
        return int(self.call("GetCounter", {"key": _quote(key), "at": at})["value"])

    def context(self, key: str, at: int | None = None) -> bytes:
        """Return one key of the context store."""
        return base64.b64decode(self.call("GetContext", {"key": _quote(key), "at": at}).get("value", ""))

    def call(self, method: str, request: dict[str, Any]) -> Any:
        """Make any call of the API that does not stream, in protobuf's JSON. It may be sent more than once."""
        return self._transport.call(method, request)

    def _start(self, spec: dict[str, Any]) -> Run:
        # With an id chosen before the first try, asking again never starts a second run.
        spec["id"] = spec["id"] or secrets.token_hex(12)
        self._transport.call("Run", {"spec": spec, "detach": True}, subject=f"run {spec['id']}")
        return Run(self, spec["id"])


def _argv(command: Command) -> list[str]:
    return ["sh", "-c", command] if isinstance(command, str) else list(command)


def _patterns(patterns: Sequence[str]) -> list[str]:
    return [patterns] if isinstance(patterns, str) else list(patterns)


def _quote(name: str) -> str:
    """Write a name as the API does: one that is not UTF-8, or starts with a quote, is quoted."""
    raw = name.encode("utf-8", "surrogateescape")
    if raw.decode("utf-8", "replace") == name and not name.startswith('"'):
        return name
    return '"' + "".join(f"\\x{byte:02x}" for byte in raw) + '"'
