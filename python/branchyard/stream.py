"""Connect's streams over HTTP/1.1: each message is JSON, after a byte of flags and its length."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import Any

from .errors import ClusterError
from .exchange import SERVICE, Exchange, error_of, read_reply

CONTENT_TYPE = "application/connect+json"
PREFIX = struct.Struct(">BI")
END_OF_STREAM = 2


class Stream(Exchange):
    """An exchange whose reply is itself and the next messages, which are None at the end. `advance` asks for more."""

    def __init__(self, connect: Callable[[], socket.socket], headers: dict[str, str], method: str, body: str,
                 later: Iterable[dict[str, Any]], gateway: int) -> None:
        self.gateway, self._later, self._wanted = gateway, later, threading.Semaphore(0)
        super().__init__(connect, headers | {"Content-Type": CONTENT_TYPE}, method, body, None)

    def advance(self) -> None:
        self.reply, self.started = Future(), time.monotonic()
        self._wanted.release()

    def goes_on(self) -> bool:
        return self.reply.done() and self.reply.exception() is None

    def leave(self) -> None:
        super().leave()
        self._wanted.release()

    def _converse(self, session: http.client.HTTPConnection, headers: dict[str, str], method: str, body: str) -> None:
        texts = itertools.chain([body], map(json.dumps, self._later))
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # the gateway may have answered already
            session.request("POST", SERVICE + method,
                            (PREFIX.pack(0, len(data)) + data for data in map(str.encode, texts)), headers)
        for messages in _batches(session.getresponse()):
            self.reply.set_result((self, messages))
            self._wanted.acquire()
            if self._left:
                return
        self.reply.set_result((self, None))


def _batches(response: http.client.HTTPResponse) -> Iterator[list[Any]]:
    """Yield the messages as they arrive, and raise the error that the stream ends with."""
    if response.headers.get_content_type() != CONTENT_TYPE:
        read_reply(response)
        raise ClusterError("unavailable", "it answered with no stream, as no gateway does")
    buffer = bytearray()
    while data := response.read1(1 << 20):
        buffer += data
        messages, end = [], None
        while end is None and len(buffer) >= PREFIX.size:
            flags, size = PREFIX.unpack_from(buffer)
            if len(buffer) < PREFIX.size + size:
                break
            message = json.loads(buffer[PREFIX.size:PREFIX.size + size])
            del buffer[:PREFIX.size + size]
            if flags & END_OF_STREAM:
                end = message
            else:
                messages.append(message)
        if messages:
            yield messages
        if end is not None:
            if "error" in end:
                for name, values in end.get("metadata", {}).items():
                    response.headers[name] = values[0]
                raise error_of(end["error"], response.headers)
            return
    raise http.client.IncompleteRead(bytes(buffer[:100]))
