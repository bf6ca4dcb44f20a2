"""One command in an open branch."""

from __future__ import annotations

import base64
import secrets
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from .errors import BranchEnded, ClusterError
from .receipt import Receipt

INPUT_CHUNK = 256 << 10

Listener = Callable[[bytes], object]


@dataclass(frozen=True)
class Completed:
    """How a command ended, and what it printed."""

    exit_code: int
    stdout: bytes
    stderr: bytes
    masked: bool = False  # a secret in either was replaced by ***


class Execution:
    """Every call names the command by one random id and counts its bytes, so a call that is repeated does nothing."""

    def __init__(self, call: Callable[[str, dict[str, Any]], Any], run: str,
                 on_move: Callable[[str], object] | None = None) -> None:
        self._call, self._names = call, {"id": run, "call": secrets.token_hex(12)}
        self._taken, self._on_move = 0, on_move
        self._input_error: Exception | None = None
        self._ticket: dict[str, str] = {}
        self._ticket_ends, self._killed = 0.0, False

    def run(self, what: dict[str, Any], stdin: bytes | Iterable[bytes] | None, on_stdout: Listener | None,
            on_stderr: Listener | None) -> Completed:
        """`what` has the request's command, or the file to read or write."""
        if stdin is not None:
            threading.Thread(target=self._feed, args=([stdin] if isinstance(stdin, (bytes, bytearray)) else stdin,),
                             daemon=True).start()
        stdout, stderr, received = bytearray(), bytearray(), 0
        listeners = {False: on_stdout or stdout.extend, True: on_stderr or stderr.extend}
        reply: dict[str, Any] = {}
        try:
            while "exitCode" not in reply:
                reply = self._call("Exec", self._names | ({} if received else what) | {
                    "hasInput": stdin is not None, "received": received})
                if "receipt" in reply:
                    raise BranchEnded(Receipt.from_json(reply["receipt"]))
                if "moved" in reply and self._on_move:
                    self._on_move(reply["moved"])
                    self._on_move = None
                for frame in reply.get("output", []):
                    data = base64.b64decode(frame["data"])
                    received += len(data)
                    listeners[frame.get("stderr", False)](data)
        except BaseException:
            self._kill()
            raise
        if self._input_error:
            raise self._input_error
        return Completed(reply["exitCode"], bytes(stdout), bytes(stderr), reply.get("masked", False))

    def _feed(self, chunks: Iterable[bytes]) -> None:
        try:
            for chunk in chunks:
                if not self._give(memoryview(chunk), False):
                    return
            self._give(memoryview(b""), True)
        except Exception as error:
            self._input_error = error
            self._kill()

    def _give(self, data: memoryview, last: bool) -> bool:
        """Say whether the command takes more."""
        while data or last:
            if self._killed:
                return False
            reply = self._call("ExecInput", self._names | self._ticket | {
                "offset": self._taken, "data": base64.b64encode(data[:INPUT_CHUNK]).decode(),
                "last": last and self._ticket_ends > 0})
            if reply.get("inputClosed") or "receipt" in reply:
                return False
            self._ticket = {"ticket": reply["ticket"]} if "ticket" in reply else {}
            self._ticket_ends = time.monotonic() + reply.get("ticketMs", 0) / 1e3
            taken = int(reply.get("inputTaken", self._taken))
            data, self._taken = data[taken - self._taken:], taken
        return True

    def _kill(self) -> None:
        """Once this returns, no request that is still on its way can finish a write."""
        self._killed = True
        try:
            self._call("ExecInput", self._names | {"kill": True})
        except ClusterError:
            time.sleep(max(0, self._ticket_ends - time.monotonic()))
