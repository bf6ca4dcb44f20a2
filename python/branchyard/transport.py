"""Calls to a cluster's gateways, and when each is sent again."""

from __future__ import annotations

import base64
import hashlib
import ipaddress
import json
import os
import random
import secrets
import socket
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, wait
from typing import Any
from urllib.parse import urlsplit

from .errors import ClusterError, OutcomeUnknown, Refused
from .exchange import HISTORY_HEADER, Exchange, is_unavailable
from .stream import Stream

CONNECT_SECONDS = 3
# A call that has had no answer for this long is sent again, in case its connection is dead though its gateway lives.
# The earlier try stays open, since it may only be slow, and the next gets twice as long.
SILENCE_SECONDS = 15
# A gateway that keeps a call waiting is probed this often. It has as long again to answer before the others are asked,
# and once more after one of them has answered.
PROBE_SECONDS = 0.2
# A call that lasted this long was being served: gateways give up on the rest of the cluster sooner.
SERVED_SECONDS = 20
# An import starts each try from nothing, so after this many no try renews its patience.
IMPORT_TRIES = 5

STREAMED = {"Logs", "Diff", "Export", "Watch", "Import"}
# Each try of these is tied to the position just before it, so one that was given up on cannot undo a later call.
FENCED = {"Kill", "SetTenant", "CreateToken", "RevokeTokens", "AddImage", "RemoveImage", "Configure", "ChangeTrust"}
# A streamed request's key for the messages that follow it. It may also have the key HISTORY_HEADER.
LATER_MESSAGES = "later messages"


class Transport:
    """Sends each call to one gateway after another. Every call must be safe to repeat."""

    def __init__(self, addresses: Sequence[str], token: str, patience: float, queue_if_busy: bool,
                 history: str = "") -> None:
        parts = token.split(".")
        if len(parts) != 3 or parts[0] != "by1":
            raise ValueError('this is not a Branchyard token: those start with "by1."')
        if not addresses:
            raise ValueError("no gateway address was given")
        self._gateways = [_parse(address) for address in addresses]
        self._token, self._fingerprint, self._patience = token, parts[1], patience
        self._headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
        if queue_if_busy:
            self._headers["Branchyard-If-Busy"] = "queue"
        if history:
            if not (history.isascii() and history.isalnum()):
                raise ValueError(f"{history!r} is not the id of a history")
            self._headers[HISTORY_HEADER] = history
        generation, dash, _ = parts[2].partition("-")
        self._oldest_generation = int(generation) if dash and generation.isdecimal() else 0
        self._current = random.randrange(len(addresses))
        self._trust: ssl.SSLContext | None = None
        self._lock = threading.Lock()
        self._probes: dict[int, Exchange] = {}
        self._served_at = [0.0] * len(addresses)  # when the last probe began that was answered
        # The subjects of the calls that got no answer. Such a call may yet take effect, whatever a later one is told.
        self._unsettled: set[str] = set()

    def call(self, method: str, request: dict[str, Any], subject: str = "", uncertain: bool = False) -> Any:
        """Return the reply. `subject` names what the call changes, and `uncertain` says that it may have already."""
        slow_tries: list[Exchange] = []
        try:
            reply = self._try(method, request, subject, uncertain, slow_tries)
            self._unsettled.discard(subject)
            return reply
        except BaseException as error:
            if isinstance(error, ClusterError) and not isinstance(error, OutcomeUnknown):
                if subject in self._unsettled and (isinstance(error, Refused) or is_unavailable(error)):
                    raise _unknown(subject, error) from None
            elif subject:  # an interrupt too leaves its request behind
                self._unsettled.add(subject)
            raise
        finally:
            for exchange in slow_tries:
                exchange.leave()

    def stream(self, method: str, request: dict[str, Any], from_nothing: bool = False) -> Iterator[tuple[Any, int]]:
        """Yield each message with its index in its try. A stream that breaks is opened with `request` as it is then.

        `from_nothing` says that each try must receive again all that the last one did.
        """
        furthest, deadline = 0, None
        while True:
            (stream, messages), index = self.call(method, request), 0
            try:
                while messages is not None:
                    for message in messages:
                        if index >= furthest or index and not from_nothing:  # the first may only say where it starts
                            furthest, deadline = max(furthest, index + 1), None
                        yield message, index
                        index += 1
                    stream.advance()
                    _, messages = self._await(stream.gateway, stream, 0 if from_nothing else SILENCE_SECONDS, [], False)
                return
            except Exception as error:
                if not is_unavailable(error) and not isinstance(error, Refused):
                    raise
                if self._current == stream.gateway:
                    self._current = (stream.gateway + 1) % len(self._gateways)
                if deadline is None or not from_nothing and not isinstance(error, ClusterError):
                    deadline = time.monotonic() + self._patience
                if time.monotonic() > deadline:
                    raise error if isinstance(error, ClusterError) else ClusterError("unavailable", str(error))
            finally:
                stream.leave()
            time.sleep(0.1)

    def _try(self, method: str, request: dict[str, Any], subject: str, uncertain: bool,
             slow_tries: list[Exchange]) -> Any:
        def may_have_landed() -> bool:
            return uncertain or not all(earlier.refused() for earlier in slow_tries)

        def final(failure: ClusterError) -> ClusterError:
            if may_have_landed() and subject:
                return _unknown(subject, failure)
            if may_have_landed() and isinstance(failure, Refused):
                return ClusterError("unavailable", f"one try got no answer and may yet take effect, then: {failure}")
            return failure

        deadline, failing = time.monotonic() + self._patience, False
        silence = 0 if method == "Import" else SILENCE_SECONDS
        fenced = method in FENCED and "position" not in (request.get("fence") or ())
        if fenced:
            request = request | {"fence": {"id": secrets.token_hex(12)} | (request.get("fence") or {})}
        # Such a try changes nothing, and may last for hours. So it is hung up on, and not left open, when it is silent.
        waits = bool(request.get("wait")) or method in STREAMED
        while True:
            if method == "Import":
                request = request | {"header": request["header"] | {"try": request["header"]["try"] + 1}}
            if method in ("StartCampaign", "ControlCampaign") or fenced:
                try:
                    position = self.call("GetHead", {}).get("position")
                except ClusterError as error:
                    raise final(error) from None
                request = request | ({"fence": request["fence"] | {"position": position}} if fenced
                                     else {"fencePosition": position})
            current, delay = self._current, 0.1
            host, port, _ = self._gateways[current]
            resent = {"resent": True} if may_have_landed() and method == "Run" else {}
            exchange = self._begin(current, method, request | resent, None)
            try:
                return self._await(current, exchange, silence, slow_tries, waits)
            except ssl.SSLCertVerificationError as error:
                raise final(ClusterError("unauthenticated", f"{host}:{port} cannot be trusted: {error}")) from error
            except Refused as refusal:
                failure: ClusterError = refusal
                delay = refusal.retry_after * random.uniform(1, 1.25)
            except Exception as error:
                if not is_unavailable(error):
                    raise final(error) if isinstance(error, ClusterError) else error
                unsigned = isinstance(error, ssl.SSLError) and error.reason == "TLSV1_ALERT_INTERNAL_ERROR"
                cause = "it cannot reach a sequencer, or has been removed" if unsigned else error
                failure = ClusterError("unavailable", f"gateway {host}:{port}: {cause}")
                uncertain = uncertain or exchange.sent and exchange not in slow_tries
                if waits and exchange in slow_tries:
                    slow_tries.pop().leave()
                if self._current == current:
                    self._current = (current + 1) % len(self._gateways)
                # Probes need only the leader, so they excuse no failure that the gateway itself keeps reporting.
                reported = isinstance(error, ClusterError) and time.monotonic() - exchange.started < SERVED_SECONDS
                served = self._served_at[current] > exchange.started
                spent = method == "Import" and request["header"]["try"] >= IMPORT_TRIES
                if served and not (reported and failing) and not spent:
                    deadline = time.monotonic() + self._patience
                failing = reported or failing and not served
                if served and isinstance(error, TimeoutError):  # it is just long
                    silence *= 1 if request.get("wait") or request.get("follow") else 2
                    continue
            if time.monotonic() + delay > deadline:
                raise final(failure)
            time.sleep(delay)

    def _begin(self, gateway: int, method: str, request: dict[str, Any],
               timeout: float | None = SILENCE_SECONDS) -> Exchange:
        address = self._gateways[gateway]
        fields = _without_unset(request)
        if method in STREAMED:
            headers = self._headers | ({HISTORY_HEADER: fields.pop(HISTORY_HEADER)} if HISTORY_HEADER in fields else {})
            later = fields.pop(LATER_MESSAGES, ())
            return Stream(lambda: self._connect(*address), headers, method, json.dumps(fields), later, gateway)
        return Exchange(lambda: self._connect(*address), self._headers, method, json.dumps(fields), timeout)

    def _await(self, gateway: int, exchange: Exchange, silence: float, slow_tries: list[Exchange], waits: bool) -> Any:
        """Return the reply to any try, unless another gateway, probed later, answers well before this one.

        A gateway that is paused or cut off keeps its sockets open, and only that tells it from one whose run is long.
        A slow network or an election delays all of them alike, and so moves nothing.
        """
        try:
            while not exchange.ends_within(PROBE_SECONDS):
                for earlier in slow_tries:
                    if earlier.reply.done() and earlier.reply.exception() is None:
                        return earlier.reply.result()
                elapsed = time.monotonic() - exchange.started
                # A try that only waits is hung up on, so a gateway that lives first gets the time to say that it fails.
                may_report = waits and elapsed < SERVED_SECONDS and self._served_at[gateway] > exchange.started
                if silence and elapsed > silence and not may_report:
                    slow_tries.append(exchange)
                    raise TimeoutError("timed out")
                if (rival := self._outrun(gateway, exchange)) is not None:
                    self._current = rival
                    raise ConnectionAbortedError("it stopped answering")
            return exchange.reply.result()
        finally:
            if exchange not in slow_tries and not exchange.goes_on():
                exchange.leave()

    def _outrun(self, gateway: int, exchange: Exchange) -> int | None:
        own = self._probe(gateway)

        def answers_within(seconds: float) -> bool:
            wait([own.reply, exchange.reply], seconds, FIRST_COMPLETED)
            return own.served() or exchange.ends_within(seconds if own.reply.done() else 0)

        if answers_within(PROBE_SECONDS):
            return None
        asked = time.monotonic()
        rivals = {other: self._probe(other) for other in range(len(self._gateways)) if other != gateway}
        while not all(probe.reply.done() and not probe.served() for probe in rivals.values()):
            for rival, probe in rivals.items():
                if probe.served():  # the slower it was, the less its lead proves
                    lead = (PROBE_SECONDS + time.monotonic() - asked) / 2
                    return None if answers_within(lead) or answers_within(lead) else rival
            if answers_within(PROBE_SECONDS / 10):
                break
        return None

    def _probe(self, gateway: int) -> Exchange:
        """Ask a gateway for something that needs the leader. Threads share a probe that is under way or recent."""
        with self._lock:
            last = self._probes.get(gateway)
            if last and last.process != os.getpid():
                last = None
            if last is None or last.reply.done() and time.monotonic() - last.started >= PROBE_SECONDS:
                if last and last.served():
                    self._served_at[gateway] = last.started
                last = self._probes[gateway] = self._begin(gateway, "GetHead", {})
            return last

    def _connect(self, host: str, port: int, secure: bool) -> socket.socket:
        if secure and self._trust is None:
            self._trust = _pin(host, port, self._fingerprint)
        connection = socket.create_connection((host, port), CONNECT_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if secure and self._trust:
            connection = self._trust.wrap_socket(connection, server_hostname="branchyard")
            certificate: Any = connection.getpeercert()
            if (("organizationalUnitName", "gateway"),) not in certificate["subject"]:
                connection.close()
                raise ClusterError("unauthenticated", f"{host}:{port} is not a gateway")
            if ssl.cert_time_to_seconds(certificate["notBefore"]) < self._oldest_generation:
                connection.close()
                raise ClusterError("unauthenticated", f"the certificate of {host}:{port} has been retired")
        return connection


def _unknown(subject: str, failure: ClusterError) -> OutcomeUnknown:
    return OutcomeUnknown(f"the outcome of {subject} is not known: {failure}")


def _without_unset(message: dict[str, Any]) -> dict[str, Any]:
    """Leave out the fields that are None. A gateway refuses a field that it does not know, even if that is null."""
    return {name: _without_unset(value) if isinstance(value, dict) else value
            for name, value in message.items() if value is not None}


def _pin(host: str, port: int, fingerprint: str) -> ssl.SSLContext:
    """Return a context that trusts only the authority whose fingerprint is in the token.

    A gateway's chain ends with that authority. This first handshake only fetches it, and sends nothing.
    """
    unverified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unverified.check_hostname, unverified.verify_mode = False, ssl.CERT_NONE
    with unverified.wrap_socket(socket.create_connection((host, port), CONNECT_SECONDS)) as connection:
        # The chain has no public accessor before Python 3.13.
        authority: str = getattr(connection, "_sslobj").get_unverified_chain()[-1].public_bytes()
    if base64.urlsafe_b64encode(hashlib.sha256(authority.encode()).digest()[:18]).decode() != fingerprint:
        raise ClusterError("unauthenticated", f"the token is for another cluster than the one at {host}:{port}")
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.minimum_version = ssl.TLSVersion.TLSv1_3
    trust.load_verify_locations(cadata=authority)
    return trust


def _parse(address: str) -> tuple[str, int, bool]:
    """Return the host, the port and whether to use TLS. Without a scheme, all but loopback do."""
    url = urlsplit(address if "://" in address else "//" + address)
    if not url.hostname or not url.port or url.scheme not in ("", "http", "https"):
        raise ValueError(f"{address!r} is not a gateway's address: use HOST:PORT")
    try:
        loopback = ipaddress.ip_address(url.hostname).is_loopback
    except ValueError:
        loopback = url.hostname == "localhost"
    return url.hostname, url.port, url.scheme == "https" or not (url.scheme or loopback)
