"""Typed calls on the branch of the run that this program is part of."""

from __future__ import annotations

import errno
import os
import socket
import stat
import threading
from collections.abc import Iterable, Iterator
from typing import NamedTuple, Union

from .writers import save_all

Data = Union[str, bytes]
Path = Union[str, "os.PathLike[str]"]

PROGRAM = "/.branchyard/bin/branchyard"  # in a sandbox


class Info(NamedTuple):
    """A file, link or directory."""

    mode: int  # type and permission bits, as in stat(2)
    size: int
    mtime_ns: int

    @property
    def is_dir(self) -> bool:
        return stat.S_ISDIR(self.mode)


class Stale(NamedTuple):
    """Something that the agent read and that another run has since changed."""

    path: str  # a file, a listed directory with a final "/", or a key with its kind, such as "context:visits"
    version: int  # the commit that changed it
    run: str  # the run that made that commit
    diff: str  # for a text file, a unified diff from what the agent saw to what is there now


class Change(NamedTuple):
    """What a refresh says of one thing that was stale."""

    path: str
    version: int
    run: str
    diff: str
    dropped: bool  # the branch had changed it too, and that change has been dropped
    own_diff: str  # that change, unless it was not text


class Refreshed(NamedTuple):
    """The result of a refresh. It is false if nothing had changed."""

    changes: list[Change]
    summary: str  # the same as text of a size that suits a model. It names every path

    def __bool__(self) -> bool:
        return bool(self.changes)


class FailedCheck(NamedTuple):
    """A check that kept some work from landing. The branch still has all of that work."""

    name: str  # "required", "apply", "rule" or "setup"
    command: str
    exit_code: int
    output: str  # both streams, with secrets masked. Of a long output, the start and the end


class Setback(NamedTuple):
    """Why some work has not landed: a check failed, or what it rests on has changed, or both."""

    failed_check: FailedCheck | None
    changes: list[Change]
    summary: str  # both as text of a size that suits a model


class Line(NamedTuple):
    """A line that a search found, or its context."""

    match: bool
    number: int  # from 1
    offset: int
    text: str  # with its newline, if it has one


class Hit(NamedTuple):
    """One path of a search's result. What the search did not ask for is 0."""

    kind: str  # "file", "directory", "link", or "undecided" for a file that must be read to know
    path: str
    matches: int  # how many lines
    size: int
    mtime_ns: int
    lines: list[Line]


class _Connection:
    def __init__(self, address: str) -> None:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(address)
            self.stream = connection.makefile("rwb")  # it keeps the connection open
        self.socket, self.lock, self.interrupted = connection, threading.Lock(), False

    def close(self) -> None:
        """Hang up, even if a thread waits on the connection or a forked process has a copy of it."""
        if self.socket.fileno() < 0:
            return
        self.socket.shutdown(socket.SHUT_RDWR)
        try:
            self.stream.close()
        except BrokenPipeError:  # part of a request was left
            pass


class Branch:
    """A connection to the branch. It is safe to share between threads, and with forked processes.

    Paths are relative to the workspace, "" is its root, and links are not followed. A refused call raises the
    OSError of its errno, such as FileNotFoundError. Text is UTF-8, and other bytes survive as they do in
    os.fsdecode. The calls and the files in /workspace are one branch, which lands if the program exits 0.
    """

    def __init__(self, address: str | None = None) -> None:
        address = address or os.environ.get("BRANCHYARD_SOCKET")
        if not address:
            raise RuntimeError("not inside a Branchyard run: BRANCHYARD_SOCKET is not set")
        self._address = address
        self._connections = {os.getpid(): _Connection(address)}  # on a shared one, a process would get another's reply

    def close(self) -> None:
        """Close the connection. The branch keeps its changes."""
        self._connection().close()

    def __enter__(self) -> Branch:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def read(self, path: Path) -> bytes:
        """Return a file's content, or a link's target."""
        return self._call("read", path)[0]

    def read_text(self, path: Path) -> str:
        """Return a file's content, with its line endings as they are."""
        return _text(self.read(path))

    def read_many(self, paths: Iterable[Path]) -> list[bytes | None]:
        """Read many files in one round trip. A missing file gives None."""
        return [data if int(found) else None for found, data in _records(self._call("read_many", *paths), 2)]

    def stat(self, path: Path) -> Info:
        """Describe a file, link or directory."""
        return Info(*map(int, self._call("stat", path)))

    def listdir(self, path: Path = "") -> list[str]:
        """Return a directory's names in order. Those of directories end with "/"."""
        return [_text(name) + "/" * int(is_dir) for name, is_dir in _records(self._call("list", path), 2)]

    def search(self, *patterns: str, path: Path = "", **options: bool | int | str | Iterable[str]) -> list[Hit]:
        """Find the lines that match any of some RE2 patterns under a directory, or with no pattern list its files.

        The run depends on the result, and not on the files that were passed over. The options are those of the
        protocol, such as glob=["*.py"], files=True or after=2.
        """
        request = [f"path={os.fspath(path)}", *(f"pattern={pattern}" for pattern in patterns)]
        for name, value in options.items():
            if isinstance(value, bool):
                request += [name] * value
            else:
                request += [f"{name}={item}" for item in ([value] if isinstance(value, (int, str)) else value)]
        hits: list[Hit] = []
        for heading, text in _records(self._call("search", *request), 2):
            word, *numbers = _text(heading).split()
            first, second, third, *_ = *map(int, numbers), 0, 0, 0
            if word in ("match", "context"):
                hits[-1].lines.append(Line(word == "match", first, second, _text(text)))
            else:
                hits.append(Hit(word, _text(text), first, second, third, []))
        return hits

    def write(self, path: Path, data: Data) -> None:
        """Replace or create a file, and the directories above it. It never merges."""
        self._call("write", path, data)

    def remove(self, path: Path) -> None:
        """Remove a file or link."""
        self._call("remove", path)

    def rename(self, source: Path, target: Path) -> None:
        """Move a file, link or directory, creating the directories above its new place."""
        self._call("rename", source, target)

    def append(self, path: Path, data: Data) -> None:
        """Add to the end of a file, creating it if need be."""
        self._call("append", path, data)

    def line(self, path: Path, number: int) -> str | None:
        """Return one line, counted from 0, without its newline. It is a step towards set_line."""
        return next(map(_text, self._call("line", path, str(number))), None)

    def set_line(self, path: Path, number: int, text: str) -> None:
        """Replace one line with text and a newline."""
        self._call("set_line", path, str(number), text)

    def entry(self, path: Path, key: str) -> str | None:
        """Return the value of one key in a file of key=value lines. It is a step towards set_entry."""
        return next(map(_text, self._call("entry", path, key)), None)

    def set_entry(self, path: Path, key: str, value: str) -> None:
        """Insert or replace the line key=value, keeping the keys sorted."""
        self._call("set_entry", path, key, value)

    def edit(self, path: Path, data: Data) -> None:
        """Rewrite a file, and merge the difference under the file's rule."""
        self._call("edit", path, data)

    def counter_add(self, key: str, amount: int = 1) -> None:
        """Add to a counter without reading it."""
        self._call("counter_add", key, str(amount))

    def counter_get(self, key: str) -> int:
        """Read a counter. Every counter starts at 0."""
        return int(self._call("counter_get", key)[0])

    def context_get(self, key: str) -> bytes | None:
        """Read one key of the context store."""
        return next(iter(self._call("context_get", key)), None)

    def context_put(self, key: str, value: Data) -> None:
        """Set a key without reading it."""
        self._call("context_put", key, value)

    def context_delete(self, key: str) -> None:
        """Remove a key without reading it."""
        self._call("context_delete", key)

    def context_list(self, prefix: str = "") -> dict[str, bytes]:
        """Return every key with the prefix, in order, and its value."""
        return {_text(key): value for key, value in _records(self._call("context_list", prefix), 2)}

    def send(self, mailbox: str, message: Data) -> None:
        """Add a message to a mailbox when the run commits."""
        self._call("send", mailbox, message)

    def receive(self, mailbox: str, wait: float = 0) -> bytes | None:
        """Take the oldest message. It leaves the mailbox when the run commits.

        If there is none, wait up to `wait` seconds for one. Waiting reads nothing unless it runs out, so a message
        that arrives costs no conflict. It uses up the time limit, and holds up this connection's other calls.
        """
        milliseconds = round(min(wait * 1000, 2 ** 53))  # math.inf is allowed
        return next(iter(self._call("receive_wait", mailbox, str(milliseconds))), None)

    def messages(self, mailbox: str) -> list[bytes]:
        """List a mailbox, oldest first, and take nothing."""
        return self._call("messages", mailbox)

    def refresh(self) -> Refreshed:
        """Move the branch to the head, and return the change to everything that the agent had read.

        That counts as reading it again. The branch keeps its writes, but for those that are marked as dropped.
        Call it first, and then between turns: an agent that has called it is not stopped early.
        """
        return self._refreshed("refresh")

    def submit_or_refresh(self) -> Refreshed:
        """Declare the work done. If the commit is turned back, this is a refresh; otherwise the program is stopped."""
        save_all()
        return self._refreshed("submit_or_refresh")

    def submit_or_mend(self) -> Setback | None:
        """Like `submit_or_refresh`, but the program lives through its checks, and is told if one fails."""
        save_all()
        reply = self._call("submit_or_mend")
        if not reply:
            return None
        report, name, command, code, output = map(_text, reply[:5])
        changes, summary = self._acknowledged(reply[5:])
        return Setback(FailedCheck(name, command, int(code), output) if name else None, changes, report + summary)

    def snapshot(self, keep: Iterable[Path] = ()) -> str:
        """Save the branch's effects and reads, and some scratch folders. Return an id that other runs can start from.

        Of this run and all of those, at most one lands.
        """
        flags = [f"--keep={os.fspath(folder)}" for folder in ([keep] if isinstance(keep, str) else keep)]
        if not flags:
            return _text(self._call("snapshot", b"")[0])
        import subprocess  # most agents never need it, and it would slow their start
        done = subprocess.run([PROGRAM, "snapshot", *flags], capture_output=True)
        if done.returncode != 0:
            raise OSError(_text(done.stderr).strip())
        return _text(done.stdout).strip()

    def expect_repair(self) -> None:
        """Say that the agent will call submit, so that it is not stopped early and run again. Call it first."""
        self._call("expect_repair")

    def submit(self) -> list[Stale]:
        """Declare the work done, as exiting 0 does, and wait for the verdict.

        If the run has ended, the program is stopped or this returns nothing. Otherwise the branch has moved to
        a newer version and lost its writes to the stale paths: read those again, redo them and submit again.
        """
        save_all()
        return self._stale("submit")

    def submit_or_restart(self) -> bool:
        """Submit. After a conflict, return True with a fresh branch at a newer version."""
        save_all()
        return bool(self._call("submit_or_restart"))

    def stale(self) -> list[Stale]:
        """Return what the current repair has to fix. It is how a repair command learns its task."""
        return self._stale("stale")

    def _stale(self, verb: str) -> list[Stale]:
        return [Stale(_text(path), int(version), _text(run), _text(diff))
                for path, version, run, diff in _records(self._call(verb), 4)]

    def _refreshed(self, verb: str) -> Refreshed:
        return self._acknowledged(self._call(verb))

    def _acknowledged(self, delivery: list[bytes]) -> Refreshed:
        serial, summary, *fields = map(_text, delivery or [b"", b""])
        if fields:
            self._call("acknowledge", serial)
        return Refreshed([Change(path, int(version), run, diff, dropped == "1", own_diff)
                          for path, version, run, diff, dropped, own_diff in zip(*[iter(fields)] * 6)], summary)

    def _connection(self) -> _Connection:
        pid = os.getpid()
        return self._connections.get(pid) or self._connections.setdefault(pid, _Connection(self._address))

    def _call(self, *request: Data | Path) -> list[bytes]:
        """Exchange one frame: a line with the lengths of some fields, and then the fields."""
        fields = [field if isinstance(field, bytes) else os.fspath(field).encode("utf-8", "surrogateescape")
                  for field in request]
        connection = self._connection()
        with connection.lock:
            if connection.interrupted:
                raise ConnectionResetError(errno.ECONNRESET, "an earlier call was interrupted, so connect again")
            connection.interrupted = True  # if this is left midway, the next reply would be to this call
            try:
                connection.stream.writelines([b" ".join(b"%d" % len(field) for field in fields), b"\n", *fields])
                connection.stream.flush()
                header = connection.stream.readline()
                lengths = [int(length) for length in header.split()]
                reply = [connection.stream.read(length) for length in lengths]
            except BaseException:
                connection.close()  # which tells the branch that nobody will hear the reply
                raise
            connection.interrupted = False
        if not header.endswith(b"\n") or lengths != [len(field) for field in reply]:
            raise ConnectionResetError(errno.ECONNRESET, "the branch closed the connection")
        if reply[0] != b"ok":
            raise OSError(getattr(errno, _text(reply[0]), errno.EIO), _text(reply[1]))
        return reply[1:]


def _text(field: bytes) -> str:
    return field.decode("utf-8", "surrogateescape")


def _records(fields: list[bytes], width: int) -> Iterator[list[bytes]]:
    return (fields[start:start + width] for start in range(0, len(fields), width))
