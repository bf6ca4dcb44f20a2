"""Calls to a cluster's gateways, as Connect's JSON over HTTP."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import http.client
import ipaddress
import json
import random
import socket
import ssl
import time
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlsplit

from .errors import ClusterError, OutcomeUnknown, Refused

CONNECT_SECONDS = 3
# A paused gateway keeps its sockets open, so a call that has had no answer for this long is sent to the next one.
SILENCE_SECONDS = 15


class Transport:
    """Sends each call to one gateway after another. Every call must be safe to repeat."""

    def __init__(self, addresses: Sequence[str], token: str, patience: float) -> None:
        parts = token.split(".")
        if len(parts) != 3 or parts[0] != "by1":
            raise ValueError('this is not a Branchyard token: those start with "by1."')
        if not addresses:
            raise ValueError("no gateway address was given")
        self._gateways = [_parse(address) for address in addresses]
        self._token, self._fingerprint, self._patience = token, parts[1], patience
        self._current = random.randrange(len(addresses))
        self._trust: ssl.SSLContext | None = None

    def call(self, method: str, request: dict[str, Any], subject: str = "") -> Any:
        """Return the reply. `subject` names what the call changes, if it changes anything."""
        body, deadline, uncertain = json.dumps(request), time.monotonic() + self._patience, False
        while True:
            current, sent, delay = self._current, False, 0.1
            host, port, secure = self._gateways[current]
            try:
                connection = self._connect(host, port, secure)
                sent = True
                return self._exchange(connection, method, body, SILENCE_SECONDS)
            except ssl.SSLCertVerificationError as error:
                raise ClusterError("unauthenticated", f"{host}:{port} cannot be trusted: {error}") from error
            except Refused as refusal:
                failure: ClusterError = refusal
                delay = refusal.retry_after * random.uniform(1, 1.25)
            except (OSError, http.client.HTTPException, ClusterError) as error:
                if isinstance(error, ClusterError) and error.code != "unavailable":
                    raise
                failure, uncertain = ClusterError("unavailable", f"gateway {host}:{port}: {error}"), uncertain or sent
                self._current = (current + 1) % len(self._gateways)
                if sent and isinstance(error, TimeoutError) and request.get("wait") and self._serves(current):
                    deadline = time.monotonic() + self._patience
                    continue  # the run is just long
            if time.monotonic() + delay > deadline:
                if uncertain and subject:
                    raise OutcomeUnknown(f"the outcome of {subject} is not known: {failure}")
                raise failure
            time.sleep(delay)

    def _serves(self, gateway: int) -> bool:
        try:
            self._exchange(self._connect(*self._gateways[gateway]), "GetHead", "{}", CONNECT_SECONDS)
        except (OSError, http.client.HTTPException, ClusterError):
            return False
        return True

    def _exchange(self, connection: socket.socket, method: str, body: str, timeout: float) -> Any:
        with contextlib.closing(http.client.HTTPConnection("branchyard")) as session:
            session.sock = connection
            connection.settimeout(timeout)
            session.request("POST", "/branchyard.v1.Branchyard/" + method, body,
                            {"Authorization": "Bearer " + self._token, "Content-Type": "application/json"})
            response = session.getresponse()
            content = response.read()
        if response.headers.get_content_type() != "application/json":
            raise ClusterError("unavailable", f"it answered {response.status} {response.reason}, as no gateway does")
        reply = json.loads(content)
        if response.status == 200:
            return reply
        if reply.get("code") == "resource_exhausted" and "Retry-After" in response.headers:
            raise Refused(reply.get("message", ""), float(response.headers["Retry-After"]))
        raise ClusterError(reply.get("code", "unknown"), reply.get("message", ""))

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
        return connection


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
