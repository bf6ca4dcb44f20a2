"""Calls to a cluster's gateways, as Connect's JSON over HTTP."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import http.client
import ipaddress
import json
import os
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any
from urllib.parse import urlsplit

from .errors import ClusterError, HistoryChanged, OutcomeUnknown, Refused

CONNECT_SECONDS = 3
# A call that has had no answer for this long is sent again, in case its connection is dead though its gateway lives.
# The earlier try stays open, since it may only be slow, and the next gets twice as long.
SILENCE_SECONDS = 15
# A gateway that keeps a call waiting is probed this often. It has as long again to answer before the others are asked,
# and once more after one of them has answered.
PROBE_SECONDS = 0.2
# A call that lasted this long was being served: gateways give up on the rest of the cluster sooner.
SERVED_SECONDS = 20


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
        return self.reply.done() and not _unavailable(self.reply.exception())

    def refused(self) -> bool:
        """Say whether a gateway has answered that this request was not accepted."""
        return self.served() and isinstance(self.reply.exception(), ClusterError)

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
                session.request("POST", "/branchyard.v1.Branchyard/" + method, body, headers)
                self.reply.set_result(_read(session.getresponse()))
        except Exception as error:
            self.reply.set_exception(error)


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
            self._headers["Branchyard-History"] = history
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
                if subject in self._unsettled and (isinstance(error, Refused) or _unavailable(error)):
                    raise _unknown(subject, error) from None
            elif subject:  # an interrupt too leaves its request behind
                self._unsettled.add(subject)
            raise
        finally:
            for exchange in slow_tries:
                exchange.leave()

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
        silence = SILENCE_SECONDS
        while True:
            if method in ("StartCampaign", "ControlCampaign"):  # so that a late try cannot undo a later call
                try:
                    request = request | {"fencePosition": self.call("GetHead", {}).get("position")}
                except ClusterError as error:
                    raise final(error) from None
            current, delay = self._current, 0.1
            host, port, _ = self._gateways[current]
            resent = {"resent": True} if may_have_landed() and method == "Run" else {}
            exchange = self._begin(current, method, request | resent, None)
            try:
                return self._await(current, exchange, silence, slow_tries, bool(request.get("wait")))
            except ssl.SSLCertVerificationError as error:
                raise final(ClusterError("unauthenticated", f"{host}:{port} cannot be trusted: {error}")) from error
            except Refused as refusal:
                failure: ClusterError = refusal
                delay = refusal.retry_after * random.uniform(1, 1.25)
            except Exception as error:
                if not _unavailable(error):
                    raise final(error) if isinstance(error, ClusterError) else error
                unsigned = isinstance(error, ssl.SSLError) and error.reason == "TLSV1_ALERT_INTERNAL_ERROR"
                cause = "it cannot reach a sequencer, or has been removed" if unsigned else error
                failure = ClusterError("unavailable", f"gateway {host}:{port}: {cause}")
                uncertain = uncertain or exchange.sent and exchange not in slow_tries
                if request.get("wait") and exchange in slow_tries:  # it changes nothing, and may last for hours
                    slow_tries.pop().leave()
                if self._current == current:
                    self._current = (current + 1) % len(self._gateways)
                # Probes need only the leader, so they excuse no failure that the gateway itself keeps reporting.
                reported = isinstance(error, ClusterError) and time.monotonic() - exchange.started < SERVED_SECONDS
                served = self._served_at[current] > exchange.started
                if served and not (reported and failing):
                    deadline = time.monotonic() + self._patience
                failing = reported or failing and not served
                if served and isinstance(error, TimeoutError):  # it is just long
                    silence *= 1 if request.get("wait") else 2
                    continue
            if time.monotonic() + delay > deadline:
                raise final(failure)
            time.sleep(delay)

    def _begin(self, gateway: int, method: str, request: dict[str, Any],
               timeout: float | None = SILENCE_SECONDS) -> Exchange:
        address = self._gateways[gateway]
        body = json.dumps(_without_unset(request))
        return Exchange(lambda: self._connect(*address), self._headers, method, body, timeout)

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
            if exchange not in slow_tries:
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


def _read(response: http.client.HTTPResponse) -> Any:
    content = response.read().decode(errors="replace")  # so that the bytes are not kept beside the text
    if response.headers.get_content_type() != "application/json":
        raise ClusterError("unavailable", f"it answered {response.status} {response.reason}, as no gateway does")
    try:
        reply = json.loads(content)
    except ValueError:  # with no length among the headers, http.client takes the end of the connection for the reply's
        raise http.client.IncompleteRead(content.encode()) from None
    if response.status == 200:
        return reply
    if reply.get("code") in ("resource_exhausted", "unavailable") and "Retry-After" in response.headers:
        raise Refused(reply.get("message", ""), float(response.headers["Retry-After"]))
    if reply.get("code") == "failed_precondition" and "Branchyard-History" in response.headers:
        raise HistoryChanged(reply.get("message", ""))
    raise ClusterError(reply.get("code", "unknown"), reply.get("message", ""))


def _unknown(subject: str, failure: ClusterError) -> OutcomeUnknown:
    return OutcomeUnknown(f"the outcome of {subject} is not known: {failure}")


def _without_unset(message: dict[str, Any]) -> dict[str, Any]:
    """Leave out the fields that are None. A gateway refuses a field that it does not know, even if that is null."""
    return {name: _without_unset(value) if isinstance(value, dict) else value
            for name, value in message.items() if value is not None}


def _unavailable(error: BaseException | None) -> bool:
    """Say whether another gateway may do better."""
    if isinstance(error, ClusterError):
        return error.code == "unavailable"
    return isinstance(error, (OSError, http.client.HTTPException))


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
