"""The calls that stream output, files and commits. Each gives every item once, whichever gateways fail meanwhile."""

from __future__ import annotations

import base64
import secrets
from binascii import a2b_base64
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from .errors import ClusterError
from .exchange import HISTORY_HEADER
from .names import quote, unquote
from .receipt import Receipt
from .transport import LATER_MESSAGES, Transport

BATCH_BYTES = 1 << 20


class Output(NamedTuple):
    """A piece of a run's output."""

    data: bytes
    stderr: bool
    attempt: int


class Entry(NamedTuple):
    """A file, a link or a directory. `mode` is as in `os.stat`, and `version` is the commit that last changed it."""

    path: str
    mode: int
    size: int
    version: int

    @staticmethod
    def from_json(raw: dict[str, Any]) -> Entry:
        return Entry(unquote(raw.get("path", "")), raw.get("mode", 0), int(raw.get("size", 0)),
                     int(raw.get("version", 0)))


class File(NamedTuple):
    """A file's content or a link's target, with its mode."""

    data: bytes
    mode: int = 0o100644


class FileDiff(NamedTuple):
    """One changed file. A side on which it does not exist is None."""

    path: str
    before: File | None
    after: File | None
    fork_gone: bool  # a kept change that no longer fits, to a file that the cluster no longer has


@dataclass(frozen=True)
class Commit:
    """One step of the history, as far as the token may see it."""

    version: int
    run: str
    tenant: str
    message: str
    changes: list[tuple[str, str]]  # a kind, such as "add" or "counter_add", and a path or key
    changes_omitted: bool  # there are too many, and `Cluster.diff` has the files
    history: str
    raw: dict[str, Any] = field(repr=False, compare=False)  # every field, as the API sent it

    @staticmethod
    def from_json(raw: dict[str, Any]) -> Commit:
        changes = [(change["kind"], unquote(change.get("key", ""))) for change in raw.get("changes", [])]
        return Commit(int(raw["version"]), raw.get("run", ""), raw.get("tenant", ""), raw.get("message", ""), changes,
                      raw.get("changesOmitted", False), raw.get("history", ""), raw)


def logs(transport: Transport, id: str, follow: bool) -> Iterator[Output]:
    request: dict[str, Any] = {"id": id, "follow": follow, "fromFrame": 0}
    for event, _ in transport.stream("Logs", request):
        for position, frame in enumerate(event.get("output", []), event.get("firstFrame", 0)):
            if position >= request["fromFrame"]:
                request["fromFrame"] = position + 1
                yield Output(a2b_base64(frame.get("data", "")), frame.get("stderr", False), frame.get("attempt", 0))


def diff(transport: Transport, request: dict[str, Any]) -> Iterator[FileDiff]:
    items = _once(transport.stream("Diff", request | {"whole": True}, from_nothing=True))
    for item in items:
        sides = [item.get("before"), item.get("after")]
        contents = [a2b_base64((side or {}).get("data", "")) for side in sides]
        if item.get("dataOmitted"):
            before, after = (int(side["entry"].get("size", 0)) if side else 0 for side in sides)
            both = bytearray()
            while len(both) < before + after:
                if not (part := next(items, {"part": ""}).get("part")):
                    raise ClusterError("data_loss", f"the gateway did not send all of {item['path']}")
                both += a2b_base64(part)
            contents = [bytes(both[:before]), bytes(both[before:])]
        old, new = (None if side is None else File(data, side["entry"]["mode"]) for side, data in zip(sides, contents))
        yield FileDiff(unquote(item["path"]), old, new, item.get("forkGone", False))


def _once(messages: Iterator[tuple[Any, int]]) -> Iterator[Any]:
    seen = 0
    for message, index in messages:
        if index == seen:
            seen += 1
            yield message


def files(transport: Transport, path: str, at: int | None, one_file: bool = False) -> Iterator[tuple[str, File]]:
    request = {"path": quote(path), "at": at, "oneFile": one_file}
    seen: set[str] = set()
    for batch, _ in transport.stream("Export", request, from_nothing=True):
        request["at"] = batch.get("version", 0)
        for piece in batch.get("files", []):
            if "entry" in piece:
                entry, data = Entry.from_json(piece["entry"]), bytearray()
            if entry.path not in seen:
                data += a2b_base64(piece.get("data", ""))
                if len(data) >= entry.size:
                    seen.add(entry.path)
                    yield entry.path, File(bytes(data), entry.mode)


def watch(transport: Transport, path: str, after: int | None) -> Iterator[Commit]:
    request: dict[str, Any] = {"path": quote(path), "after": after}
    for page, _ in transport.stream("Watch", request):
        request["after"] = int(page.get("next", 0))
        if request["after"] and "history" in page:
            request[HISTORY_HEADER] = page["history"]
        yield from map(Commit.from_json, page.get("commits", []))


def import_files(transport: Transport, contents: Mapping[str, str | bytes | File | None],
                 header: dict[str, Any]) -> Receipt:
    header = header | {"id": header["id"] or secrets.token_hex(12), "resendKey": secrets.token_hex(12), "try": 0}
    stream, results = transport.call("Import", {"header": header, LATER_MESSAGES: _ImportMessages(contents)},
                                     f"run {header['id']}")
    stream.leave()
    return Receipt.from_json(results[0]["receipt"])


class _ImportMessages:
    """Each try of an import iterates over them again."""

    def __init__(self, contents: Mapping[str, str | bytes | File | None]) -> None:
        if "" in contents:
            raise ValueError("a file to import has an empty path")
        self._deleted = [quote(path) for path, content in contents.items() if content is None]
        self._files = {quote(path): _file(content) for path, content in contents.items() if content is not None}

    def __iter__(self) -> Iterator[dict[str, Any]]:
        batch, size = [], 0
        for piece in self._pieces():
            batch.append(piece)
            size += 32 + len(piece.get("path", "")) + len(piece.get("data", ""))
            if size >= BATCH_BYTES:
                yield {"files": batch}
                batch, size = [], 0
        yield {"files": batch, "last": True}

    def _pieces(self) -> Iterator[dict[str, Any]]:
        yield from ({"path": path, "delete": True} for path in self._deleted)  # before the files that take their place
        for path, (data, mode) in self._files.items():
            for offset in range(0, len(data) or 1, BATCH_BYTES):
                names = {} if offset else {"path": path, "mode": mode, "size": len(data)}
                yield names | {"data": base64.b64encode(data[offset:offset + BATCH_BYTES]).decode()}


def _file(content: str | bytes | File) -> File:
    return content if isinstance(content, File) else File(content.encode() if isinstance(content, str) else content)
