"""Saving what a program's writers hold, as its exit would. A submission that lands stops the program with no exit."""

from __future__ import annotations

import contextlib
import errno
import gc
import io
import os
import stat
import sys
from typing import Any

WORKSPACE = "/workspace"

# The standard library's writers whose file is not whole until they are closed, by module and class.
CLOSED = ["gzip.GzipFile", "bz2.BZ2File", "lzma.LZMAFile", "compression.zstd.ZstdFile", "zipfile.ZipFile",
          "zipfile._ZipWriteFile", "tarfile.TarFile", "wave.Wave_write"]
# Those that write out what they hold and go on, by the method that does it.
SYNCED = {"shelve.Shelf": "sync", "dbm.dumb._Database": "sync", "mailbox._singlefileMailbox": "flush",
          "logging.handlers.MemoryHandler": "flush"}
# The attributes under which a writer keeps the next one down.
BENEATH = "buffer", "raw", "_zipfile", "fileobj", "_fileobj", "fp", "_fp", "_file"
DEEPEST = 16


def save_all() -> None:
    """Raise OSError if something cannot be saved."""
    closed, synced = tuple(filter(None, map(_loaded, CLOSED))), {_loaded(name): SYNCED[name] for name in SYNCED}
    kinds = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, *closed, *filter(None, synced))
    writers = [found for found in gc.get_objects() if issubclass(type(found), kinds)]
    for kind, method in synced.items():
        for writer in writers:
            if kind and isinstance(writer, kind):
                getattr(writer, method)()
    for stream in sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__:
        if stream is not None:
            with contextlib.suppress(OSError, ValueError, AttributeError):  # closed, detached, or no stream at all
                stream.flush()
    for layers in sorted(map(_layers, writers), key=len, reverse=True):  # each writes to those with fewer
        writer, file = layers[0], _written_file(layers[-1])
        if file is None or getattr(writer, "closed", False):
            continue
        if not isinstance(writer, closed):
            writer.flush()
        elif _in_workspace(file):
            writer.close()
    if "_sqlite3" in sys.modules:
        _save_databases()


def _loaded(name: str) -> type | None:
    """Return a class if the program has imported it."""
    module, _, kind = name.rpartition(".")
    return getattr(sys.modules.get(module), kind, None)


def _layers(writer: Any) -> list[Any]:
    """Return a writer and those beneath it."""
    layers = [writer]
    with contextlib.suppress(ValueError):  # it is detached
        while len(layers) < DEEPEST:
            beneath = [found for name in BENEATH if (found := getattr(layers[-1], name, None)) is not None]
            beneath = [found for found in beneath if hasattr(found, "write")]
            if not beneath:
                break
            layers.append(beneath[0])
    return layers


def _written_file(lowest: Any) -> int | None:
    """Return the descriptor of a regular file that is open for writing. A pipe might block."""
    import fcntl  # Windows has none, and uses the rest of the package
    try:
        file: int = lowest.fd if hasattr(lowest, "fd") else lowest.fileno()  # the first is for a tar stream
        writes = fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
        return file if writes and stat.S_ISREG(os.fstat(file).st_mode) else None
    except (OSError, ValueError, AttributeError, TypeError):  # it is closed, or no file is beneath it
        return None


def _path_of(file: int) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{file}")
    except FileNotFoundError:
        return ""


def _in_workspace(file: int) -> bool:
    return _path_of(file).startswith(WORKSPACE + "/")


def _save_databases() -> None:
    """Leave each SQLite database whole without its journal, which is often scratch. The connections stay open."""
    for file in filter(_in_workspace, map(int, os.listdir("/proc/self/fd"))):
        database, _, suffix = _path_of(file).rpartition("-")
        if suffix not in ("wal", "journal") or not os.path.isfile(database):
            continue
        with open(f"{database}-{suffix}", "rb") as journal:  # SQLite locks neither, so closing it frees no lock
            is_blank = journal.read(1) in (b"", b"\0")
        if not is_blank and (suffix == "journal" or not _checkpoint(database)):
            raise OSError(errno.EBUSY, "close this database before submitting, since it is in use", database)


def _checkpoint(database: str) -> bool:
    """Copy a write-ahead log into its database, and say whether all of it is there."""
    import sqlite3
    try:
        with contextlib.closing(sqlite3.connect(database, timeout=0)) as connection:
            _, logged, copied = connection.execute("pragma wal_checkpoint(truncate)").fetchone()
    except sqlite3.Error:  # it is locked
        return False
    return bool(0 <= logged == copied)
