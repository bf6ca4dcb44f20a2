"""One try of a call, as Connect's JSON over HTTP."""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any

from .errors import ClusterError, HistoryChanged, Refused

SERVICE = "/branchyard.v1.Branchyard/"
HISTORY_HEADER = "Branchyard-History"


class Exchange:
    """One request and its reply, on a thread of its own, so that its caller can leave at any time."""

    def __init__(self, connect: Callable[[], socket.socket], headers: dict[str, str], method: str, body: str,
                 timeout: float | None) -> None:
        self.started, self.sent, self._timeout = time.monotonic(), False, timeout
        self.reply: Future[Any] = Future()
        self.process = os.getpid()  # a forked one lacks the thread
        self._lock, self._left = threading.Lock(), False
        self._connection: socket.socket | None = None
        threading.Thread(target=self._run, args=(connect, headers, method, body), daemon=True).start()

    def ends_within(self, seconds: float) -> bool:
        return bool(wait([self.reply], seconds).done)

    def served(self) -> bool:
        """Say whether a gateway has answered, other than that it is unavailable."""
        return self.reply.done() and not is_unavailable(self.reply.exception())

    def refused(self) -> bool:
        """Say whether a gateway has answered that this request was not accepted."""
        return self.served() and isinstance(self.reply.exception(), ClusterError)

    def goes_on(self) -> bool:
        """Say whether its caller still needs the connection."""
        return False

    def leave(self) -> None:
        """Hang up. From now on, `sent` does not change."""
        with self._lock, contextlib.suppress(OSError):
            self._left = True
            if self._connection:
                socket.socket.shutdown(self._connection, socket.SHUT_RDWR)  # beneath TLS, which the thread is using

    def _run(self, connect: Callable[[], socket.socket], headers: dict[str, str], method: str, body: str) -> None:
        try:
            with contextlib.closing(http.client.HTTPConnection("branchyard")) as session:
                session.sock = connect()
                with self._lock:
                    if self._left:
                        raise ConnectionAbortedError
                    self._connection, self.sent = session.sock, True
                session.sock.settimeout(self._timeout)
                self._converse(session, headers, method, body)
        except Exception as error:
            self.reply.set_exception(error)

    def _converse(self, session: http.client.HTTPConnection, headers: dict[str, str], method: str, body: str) -> None:
        session.request("POST", SERVICE + method, body, headers)
        self.reply.set_result(read_reply(session.getresponse()))


def read_reply(response: http.client.HTTPResponse) -> Any:
    content = response.read().decode(errors="replace")  # so that the bytes are not kept beside the text
    if response.headers.get_content_type() != "application/json":
        raise ClusterError("unavailable", f"it answered {response.status} {response.reason}, as no gateway does")
    try:
        reply = json.loads(content)
    except ValueError:  # with no length among the headers, http.client takes the end of the connection for the reply's
        raise http.client.IncompleteRead(content.encode()) from None
    if response.status != 200:
        raise error_of(reply, response.headers)
    return reply


def error_of(reply: dict[str, Any], headers: http.client.HTTPMessage) -> ClusterError:
    if reply.get("code") in ("resource_exhausted", "unavailable") and "Retry-After" in headers:
        return Refused(reply.get("message", ""), float(headers["Retry-After"]))
    if reply.get("code") == "failed_precondition" and HISTORY_HEADER in headers:
        return HistoryChanged(reply.get("message", ""))
    return ClusterError(reply.get("code", "unknown"), reply.get("message", ""))


def is_unavailable(error: BaseException | None) -> bool:
    """Say whether another gateway may do better."""
    if isinstance(error, ClusterError):
        return error.code == "unavailable"
    return isinstance(error, (OSError, http.client.HTTPException))
