"""Paths and keys as the API writes them: one that is not UTF-8, or starts with a quote, is a quoted string."""

import re

ESCAPE = re.compile(rb"\\(?:x(..)|u(.{4})|U(.{8})|(.))")


def quote(name: str) -> str:
    raw = name.encode("utf-8", "surrogateescape")
    if raw.decode("utf-8", "replace") == name and not name.startswith('"'):
        return name
    return '"' + "".join(f"\\x{byte:02x}" for byte in raw) + '"'


def unquote(text: str) -> str:
    """Return the name as `os.fsdecode` would."""
    return ESCAPE.sub(_unescape, text[1:-1].encode()).decode("utf-8", "surrogateescape") if text[:1] == '"' else text


def _unescape(escape: re.Match[bytes]) -> bytes:
    byte, short, long, letter = escape.groups()
    if letter:
        return bytes(letter.translate(bytes.maketrans(b"abfnrtv", b"\a\b\f\n\r\t\v")))
    return bytes([int(byte, 16)]) if byte else chr(int(short or long, 16)).encode()
