"""Submit runs to a cluster, and read what they committed."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import json
import os
import secrets
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from . import workspace
from .branch import PROGRAM, Change, FailedCheck, Refreshed, Stale
from .campaign import Campaign, CampaignRun, CampaignStatus, encode_runs
from .errors import (BranchEnded, CheckFailed, ClusterError, HistoryChanged, Incomplete, MaskedOutput, NeedsRepair,
                     OutcomeUnknown, Refused)
from .execution import Completed, Execution, Listener
from .names import quote
from .receipt import Conflict, Receipt
from .sandbox import Sandbox
from .transport import STREAMED, Transport
from .workspace import Commit, Entry, File, FileDiff, Output

__all__ = ["BranchEnded", "Campaign", "CampaignStatus", "CheckFailed", "Cluster", "ClusterError", "Commit", "Completed",
           "Conflict", "Entry", "File", "FileDiff", "History", "HistoryChanged", "Incomplete", "MaskedOutput",
           "NeedsRepair", "OpenBranch", "OutcomeUnknown", "Output", "Receipt", "Refused", "Run", "Sandbox"]

# A list is a program and its arguments. A string is given to `sh -c`.
Command = str | Sequence[str]


class History(NamedTuple):
    """The newest version, and the id of the history that it counts in. A restore begins another."""

    id: str
    version: int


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
        receipt = self._cluster.call("Kill", {"id": self.id}).get("receipt")
        return Receipt.from_json(receipt) if receipt else self.wait()

    def logs(self, *, follow: bool = False) -> Iterator[Output]:
        """Yield each piece of the run's output once. With `follow`, go on until the run has ended."""
        return workspace.logs(self._cluster._transport, self.id, follow)

    def diff(self, path: str = "") -> Iterator[FileDiff]:
        """Yield each file that the run's commit changed, or that its kept changes would, with both sides whole."""
        return workspace.diff(self._cluster._transport, {"id": self.id, "path": quote(path)})


class OpenBranch(Run):
    """A run that is driven from outside. Leaving a `with` block closes it, unless it has ended."""

    # Called by the first command after the branch has moved to another worker, with a notice of what was lost.
    on_move: Callable[[str], object] | None = None

    def exec(self, command: Command, *, stdin: bytes | Iterable[bytes] | None = None,
             on_stdout: Listener | None = None, on_stderr: Listener | None = None) -> Completed:
        """Run a command in the branch's sandbox, once. A stream that has a listener is not collected.

        Raises `BranchEnded` if the run ends first. After any other exception, the command is killed.
        Warns with `MaskedOutput` if a secret was replaced in the output.
        """
        done = self._execution().run({"command": _argv(command)}, stdin, on_stdout, on_stderr)
        if done.masked:
            warnings.warn("a secret in the output was replaced by ***", MaskedOutput, stacklevel=2)
        return done

    def read(self, path: str, *, on_data: Listener | None = None) -> bytes:
        """Return a file byte for byte, or stream it to a listener. It is a read like any command's.

        A path starts at the workspace's root, and links are followed as long as they stay in it.
        """
        return self._file_call({"readFile": quote(path)}, None, on_data)

    def write(self, path: str, data: str | bytes | Iterable[bytes]) -> None:
        """Replace a file, or create it and its directories. It is a write like any command's.

        The file stays as it is unless all of the data arrives. After any error, it is safe to write again.
        """
        self._file_call({"writeFile": quote(path)}, data.encode() if isinstance(data, str) else data, None)

    def refresh(self) -> Refreshed:
        """Move the branch to the head, and return the change to everything that its commands had read.

        That counts as reading it again. The branch keeps its writes, but for those that are marked as dropped.
        """
        command = [PROGRAM, "refresh"]
        done = self.exec([*command, "--relayed", "--json"])
        if done.exit_code != 0:
            raise ClusterError("failed_precondition", done.stderr.decode(errors="replace").strip())
        result = json.loads(done.stdout)
        if acknowledgement := done.stderr.decode().strip():
            with contextlib.suppress(ClusterError):  # at worst the result comes again
                self.exec([*command, acknowledgement])
        return Refreshed([Change(*(item[name] for name in Change._fields)) for item in result["stale"]],
                         result["summary"])

    def snapshot(self, keep: Sequence[str] = ()) -> str:
        """Save the branch's effects and reads, and some scratch folders. Return an id for `from_snapshot`.

        Of this branch and all the runs that start there, at most one lands.
        """
        done = self.exec([PROGRAM, "snapshot", *(f"--keep={folder}" for folder in _patterns(keep))])
        if done.exit_code != 0:
            raise ClusterError("failed_precondition", done.stderr.decode(errors="replace").strip())
        return done.stdout.decode().strip()

    def extend(self, seconds: float) -> float:
        """Add to the branch's time limit, up to its tenant's, and return the new limit."""
        request = {"id": self.id, "call": secrets.token_hex(12), "moreMs": round(seconds * 1000)}
        while not (reply := self._cluster.call("Extend", request)):
            pass
        if "receipt" in reply:
            raise BranchEnded(Receipt.from_json(reply["receipt"]))
        return int(reply["timeoutMs"]) / 1000

    def commit(self, message: str = "", *, mend: bool = False) -> Receipt:
        """Return the receipt, whatever the outcome, or raise `NeedsRepair` and stay open.

        With `mend`, a failed check raises `CheckFailed` and leaves it open too.
        """
        request = {"id": self.id, "call": secrets.token_hex(12), "message": message, "confirms": True}
        if mend:
            request["mends"] = True
        reply = self._settle("Commit", request)
        if "receipt" in reply:
            return Receipt.from_json(reply["receipt"])
        with contextlib.suppress(ClusterError):  # at worst the next commit repeats the conflict
            self._settle("Commit", request | {"heard": True})
        if failed := reply["conflict"].get("failedCheck"):
            raise CheckFailed(FailedCheck(failed["name"], failed["command"], failed["exitCode"],
                                          failed.get("output", "")))
        changes = [Change(item.get("path", ""), int(item.get("version", 0)), item.get("run", ""), item.get("diff", ""),
                          item.get("dropped", False), item.get("ownDiff", ""))
                   for item in reply["conflict"].get("stale", [])]
        raise NeedsRepair([Stale(*change[:4]) for change in changes], reply["conflict"].get("restarted", False),
                          changes)

    def close(self) -> Receipt:
        """End the run as aborted, unless it has ended already. Its changes are kept for `apply`."""
        return Receipt.from_json(self._settle("Close", {"id": self.id})["receipt"])

    def __enter__(self) -> OpenBranch:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _execution(self) -> Execution:
        return Execution(self._cluster.call, self.id, self.on_move)

    def _file_call(self, what: dict[str, Any], data: bytes | Iterable[bytes] | None, on_data: Listener | None) -> bytes:
        done = self._execution().run(what, data, on_data, None)
        if done.exit_code != 0:
            code = {2: "not_found", 3: "permission_denied"}.get(done.exit_code, "failed_precondition")
            raise ClusterError(code, done.stderr.decode(errors="replace").strip() or f"exit code {done.exit_code}")
        return done.stdout

    def _settle(self, method: str, request: dict[str, Any]) -> Any:
        pending = False
        while not (reply := self._cluster._transport.call(method, request, f"branch {self.id}", pending)):
            pending = True
        return reply


class Cluster:
    """A client. It is safe to share between threads.

    It moves to the next gateway when one fails, waits as refusals ask, and gives up after `patience` seconds.
    A run that the workers have no room for moves to the queue, or without `queue_if_busy` is refused.
    With the id of a `history`, every call raises `HistoryChanged` if the cluster has another.
    """

    def __init__(self, addresses: Sequence[str], token: str, patience: float = 30, *,
                 queue_if_busy: bool = True, history: str = "") -> None:
        addresses = [addresses] if isinstance(addresses, str) else addresses
        self._transport = Transport(addresses, token, patience, queue_if_busy, history)

    @staticmethod
    def from_environment(patience: float = 30, *, queue_if_busy: bool = True, history: str = "") -> Cluster:
        """Find the cluster as the command line does: by BRANCHYARD_ADDR and BRANCHYARD_TOKEN, or BRANCHYARD_DIR."""
        token = os.environ.get("BRANCHYARD_TOKEN", "").strip()
        if addresses := os.environ.get("BRANCHYARD_ADDR", "").replace(",", " ").split():
            if not token:
                raise ValueError("BRANCHYARD_ADDR is set, so BRANCHYARD_TOKEN is needed too")
            return Cluster(addresses, token, patience, queue_if_busy=queue_if_busy, history=history)
        state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
        folder = Path(os.environ.get("BRANCHYARD_DIR") or state / "branchyard")
        if not (folder / "cluster.json").exists():
            raise FileNotFoundError(f"no cluster in {folder}: start one with `branchyard up`, "
                                    "or set BRANCHYARD_ADDR and BRANCHYARD_TOKEN")
        members = json.loads((folder / "cluster.json").read_bytes())["members"]
        return Cluster([member["http_address"] for member in members if member["role"] == "gateway"],
                       token or (folder / "admin.token").read_text().strip(), patience,
                       queue_if_busy=queue_if_busy, history=history)

    def start(self, command: Command, *, id: str = "", tenant: str = "", message: str = "",
              env: Mapping[str, str] | None = None, stdin: bytes | None = None, timeout: float = 0,
              max_attempts: int = 0, reserve: Sequence[str] = (), repair: Command = (), dry_run: bool = False,
              socket_only: bool = False, queue: bool = False, auto_apply: bool = False,
              depends: Sequence[str] = (), check: Command = (), sandbox: Sandbox = Sandbox(),
              from_snapshot: str | None = None, resume: bool = False, mend: bool = False) -> Run:
        """Start an agent. The options are those of `branchyard run`, and starting an id again starts nothing."""
        return self._start(_agent(id, tenant, message, env, timeout, max_attempts, reserve, repair, mend, dry_run) | {
            "command": _argv(command), "socketOnly": socket_only,
            "stdin": None if stdin is None else base64.b64encode(stdin).decode(),
        } | _auto_apply(auto_apply, depends, check) | sandbox.to_json() | _origin(from_snapshot, resume), queue)

    def start_campaign(self, name: str, runs: Iterable[CampaignRun], *, parallel: int | None = None, tenant: str = "",
                       message: str = "", env: Mapping[str, str] | None = None, timeout: float = 0,
                       max_attempts: int = 0, reserve: Sequence[str] = (), repair: Command = (), dry_run: bool = False,
                       socket_only: bool = False, auto_apply: bool = False, depends: Sequence[str] = (),
                       check: Command = (), sandbox: Sandbox = Sandbox(), from_snapshot: str | None = None,
                       resume: bool = False, mend: bool = False) -> Campaign:
        """Queue those of some runs that a campaign does not have yet: all of them, or none. It is safe to repeat.

        The options apply to each run. An error about one run gives its position, counted from 1, as a line number.
        """
        defaults = _agent("", tenant, message, env, timeout, max_attempts, reserve, repair, mend, dry_run)
        defaults |= _auto_apply(auto_apply, depends, check)
        defaults |= sandbox.to_json() | _origin(from_snapshot, resume)
        self.call("StartCampaign", {"name": name, "defaults": defaults | {"socketOnly": socket_only},
                                    "linesGzip": encode_runs(runs), "parallel": parallel})
        return self.campaign(name, tenant=tenant)

    def run(self, id: str) -> Run:
        """Return a run that was started before, perhaps by another process."""
        return Run(self, id)

    def branch(self, id: str) -> OpenBranch:
        """Return a branch that was opened before."""
        return OpenBranch(self, id)

    def campaign(self, name: str, *, tenant: str = "") -> Campaign:
        """Return a campaign that was started before."""
        return Campaign(self.call, name, tenant)

    def campaigns(self, *, tenant: str = "") -> list[CampaignStatus]:
        """List a tenant's campaigns, or all that the token may see, newest first. Raises `Incomplete` if too many."""
        listing = self.call("ListCampaigns", {"tenant": tenant})
        campaigns = [CampaignStatus.from_json(item) for item in listing.get("campaigns", [])]
        if "omitted" in listing:
            raise Incomplete(f"the list lacks the {listing['omitted']} oldest campaigns", campaigns)
        return campaigns

    def open(self, *, id: str = "", tenant: str = "", message: str = "", env: Mapping[str, str] | None = None,
             timeout: float = 0, max_attempts: int = 0, reserve: Sequence[str] = (), repair: Command = (),
             dry_run: bool = False, sandbox: Sandbox = Sandbox(), from_snapshot: str | None = None,
             mend: bool = False) -> OpenBranch:
        """Start a run that waits for commands. Opening an id again returns the same branch."""
        spec = _agent(id, tenant, message, env, timeout, max_attempts, reserve, repair, mend, dry_run)
        spec |= _origin(from_snapshot, False)
        return OpenBranch(self, self._start(spec | sandbox.to_json() | {"open": True}).id)

    def apply(self, run: str, *, id: str = "", tenant: str = "", message: str = "",
              depends: Sequence[str] = (), check: Command = (), reserve: Sequence[str] = (),
              repair: Command = (), sandbox: Sandbox = Sandbox(), mend: bool = False) -> Run:
        """Start a run that lands the changes that an ended run kept."""
        return self._start({"id": id, "tenant": tenant, "message": message, "reserve": _patterns(reserve),
                            **_repair(repair, mend), **sandbox.to_json(),
                            "apply": {"run": run, "depends": _patterns(depends), "check": _argv(check)}})

    def revert(self, run: str, *, id: str = "", message: str = "") -> Run:
        """Start a run that undoes another's commit."""
        return self._start({"id": id, "message": message, "revert": {"run": run}})

    def set_secrets(self, tenant: str, values: Mapping[str, str], *,
                    for_hosts: Mapping[str, str | Sequence[str]] | None = None) -> None:
        """Replace all of a tenant's secrets, as the operator.

        Runs get only a placeholder for a secret that `for_hosts` names, and the proxy puts it in for those hosts.
        """
        for_hosts = for_hosts or {}
        if unknown := sorted(set(for_hosts) - set(values)):
            raise ValueError(f"for_hosts names {unknown[0]}, which is not among the secrets")
        hidden = [{"name": name, "value": values[name], "hosts": [hosts] if isinstance(hosts, str) else list(hosts)}
                  for name, hosts in for_hosts.items()]
        plain = [f"{name}={value}" for name, value in values.items() if name not in for_hosts]
        self.call("SetTenant", {"tenant": {"name": tenant, "secrets": plain, "hiddenKeys": hidden},
                                "fields": ["hidden_keys" if hidden else "secrets"]})

    def head(self) -> int:
        """Return the newest version."""
        return int(self.call("GetHead", {}).get("version", 0))

    def history(self) -> History:
        """Return the newest version with its history's id, which belongs with any version that is saved."""
        reply = self.call("GetHistory", {})
        return History(reply["id"], int(reply.get("version", 0)))

    def read(self, path: str, at: int | None = None) -> bytes:
        """Return a file's content or a link's target."""
        [(_, file)] = workspace.files(self._transport, path, at, one_file=True)
        return file.data

    def files(self, path: str = "", at: int | None = None) -> Iterator[tuple[str, File]]:
        """Yield each file at or under a path in one snapshot, with its path, in no particular order."""
        return workspace.files(self._transport, path, at)

    def listdir(self, path: str = "", at: int | None = None) -> Iterator[Entry]:
        """Yield a directory's entries in one snapshot, sorted by name."""
        page: dict[str, Any] = {"version": at, "next": ""}
        while "next" in page:
            page = self.call("List", {"path": quote(path), "at": page.get("version", 0), "after": page["next"]})
            yield from map(Entry.from_json, page.get("entries", []))

    def log(self, path: str = "", at: int | None = None, *, tenant: str = "") -> Iterator[Commit]:
        """Yield the kept commits that changed anything at or under a path, newest first."""
        page: dict[str, Any] = {"next": at}
        while "next" in page:
            page = self.call("Log", {"path": quote(path), "at": page["next"], "tenant": tenant})
            yield from map(Commit.from_json, page.get("commits", []))

    def watch(self, path: str = "", after: int | None = None) -> Iterator[Commit]:
        """Yield every later commit that changes anything at or under a path, in order, by default from the head."""
        return workspace.watch(self._transport, path, after)

    def diff(self, version: int, path: str = "") -> Iterator[FileDiff]:
        """Yield each file that a version changed, with both sides whole."""
        return workspace.diff(self._transport, {"version": version, "path": quote(path)})

    def import_files(self, contents: Mapping[str, str | bytes | File | None], *, id: str = "", tenant: str = "",
                     message: str = "", base: int | None = None) -> Receipt:
        """Land some files as one commit, where None deletes. It conflicts if one of them was changed after `base`."""
        return workspace.import_files(self._transport, contents,
                                      {"id": id, "tenant": tenant, "message": message, "base": base})

    def counter(self, key: str, at: int | None = None) -> int:
        """Return a counter's value."""
        return int(self.call("GetCounter", {"key": quote(key), "at": at})["value"])

    def context(self, key: str, at: int | None = None) -> bytes:
        """Return one key of the context store."""
        return base64.b64decode(self.call("GetContext", {"key": quote(key), "at": at}).get("value", ""))

    def call(self, method: str, request: dict[str, Any]) -> Any:
        """Make any call of the API that does not stream, in protobuf's JSON. It may be sent more than once."""
        if method in STREAMED:
            raise ValueError(f"{method} streams, so use the method that is named for what it does")
        if method != "Run" or not isinstance(request.get("spec"), dict):
            return self._transport.call(method, request, _queued_by(method, request))
        # With an id chosen before the first try, asking again never starts a second run.
        spec = request["spec"] | {"id": request["spec"].get("id") or secrets.token_hex(12)}
        return self._transport.call(method, request | {"spec": spec}, f"run {spec['id']}", bool(request.get("resent")))

    def _start(self, spec: dict[str, Any], queue: bool = False) -> Run:
        if queue:
            spec = spec | {"id": spec["id"] or secrets.token_hex(12)}
            return Run(self, self.call("QueueRun", spec)["id"])
        return Run(self, self.call("Run", {"spec": spec, "detach": True})["id"])


def _queued_by(method: str, request: dict[str, Any]) -> str:
    """Name the runs that a call queues, if it does."""
    campaign = "/".join(str(request[part]) for part in ("tenant", "name") if request.get(part))
    if method == "QueueRun" and request.get("id"):
        return f"run {request['id']}"
    if method == "StartCampaign":
        digest = hashlib.sha256(json.dumps(request, sort_keys=True).encode()).hexdigest()
        return f"request {digest[:12]} to campaign {campaign}"
    if method == "ControlCampaign" and request.get("action") == "ACTION_RETRY":
        return f"the retry of campaign {campaign}"
    return ""


def _agent(id: str, tenant: str, message: str, env: Mapping[str, str] | None, timeout: float, max_attempts: int,
           reserve: Sequence[str], repair: Command, mend: bool, dry_run: bool) -> dict[str, Any]:
    return {"id": id, "tenant": tenant, "message": message, "timeoutMs": round(timeout * 1000),
            "env": [f"{name}={value}" for name, value in (env or {}).items()], "maxAttempts": max_attempts,
            "reserve": _patterns(reserve), **_repair(repair, mend), "dryRun": dry_run}


def _repair(command: Command, mend: bool) -> dict[str, Any]:
    # A gateway of 0.5 refuses the field, whatever its value.
    return {"repairCommand": _argv(command)} | ({"mend": True} if mend else {})


def _auto_apply(wanted: bool, depends: Sequence[str], check: Command) -> dict[str, Any]:
    if (depends or check) and not wanted:
        raise ValueError("check and depends go with auto_apply")
    return {"autoApply": {"depends": _patterns(depends), "check": _argv(check)}} if wanted else {}


def _origin(snapshot: str | None, resume: bool) -> dict[str, Any]:
    if snapshot == "":
        raise ValueError("from_snapshot is empty")
    return {name: value for name, value in [("fromSnapshot", snapshot), ("resume", resume)] if value}


def _argv(command: Command) -> list[str]:
    return ["sh", "-c", command] if isinstance(command, str) else list(command)


def _patterns(patterns: Sequence[str]) -> list[str]:
    return [patterns] if isinstance(patterns, str) else list(patterns)
