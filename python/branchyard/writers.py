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
# How each of SQLite's journals begins while its database is not whole without it.
JOURNALS = {"wal": b"\x37\x7f\x06", "journal": b"\xd9\xd5\x05"}


def save_all() -> None:
    """Raise OSError if something cannot be saved."""
    if not gc.get_freeze_count():
        return _save_tracked()
    gc.unfreeze()  # the collector lists nothing that is frozen
    try:
        _save_tracked()
    finally:
        gc.freeze()


def _save_tracked() -> None:
    closed, synced = tuple(filter(None, map(_loaded, CLOSED))), {_loaded(name): SYNCED[name] for name in SYNCED}
    kinds = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, *closed, *filter(None, synced))
    writers = [found for found in gc.get_objects() if issubclass(type(found), kinds)]
    for kind, method in synced.items():
        for writer in writers:
            if kind and isinstance(writer, kind):
                with contextlib.suppress(Exception):  # as an exit does, for one that is read-only or closed
                    getattr(writer, method)()
    if "_dbm" in sys.modules or "_gdbm" in sys.modules:
        _save_dbms()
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
    try:
        file: int = lowest.fd if hasattr(lowest, "fd") else lowest.fileno()  # the first is for a tar stream
        return file if _is_written(file) and stat.S_ISREG(os.fstat(file).st_mode) else None
    except (OSError, ValueError, AttributeError, TypeError):  # it is closed, or no file is beneath it
        return None


def _is_written(file: int) -> bool:
    import fcntl  # Windows has none, and uses the rest of the package
    return fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY


def _path_of(file: int) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{file}")
    except FileNotFoundError:
        return ""


def _in_workspace(file: int) -> bool:
    return _path_of(file).startswith(WORKSPACE + "/")


def _open_paths() -> list[str]:
    return [_path_of(file) for file in map(int, os.listdir("/proc/self/fd")) if _in_workspace(file)]


def _save_dbms() -> None:
    """These are written in C, so the collector knows only what refers to them. One of dbm.ndbm can only be closed."""
    import traceback
    held = gc.get_referents(*gc.get_objects())
    for frame in sys._current_frames().values():
        for caller, _ in traceback.walk_stack(frame):
            held += caller.f_locals.values()
    writes = any(_path_of(file).endswith((".db", ".pag")) and _in_workspace(file) and _is_written(file)
                 for file in map(int, os.listdir("/proc/self/fd")))
    for found in held:
        if (module := type(found).__module__) == "_gdbm" or module == "_dbm" and writes:
            with contextlib.suppress(Exception):  # it is closed, or is the module's error
                found.sync() if module == "_gdbm" else found.close()


def _save_databases() -> None:
    """Leave each SQLite database whole without its journal, which is often scratch. The connections stay open."""
    for path in _open_paths():
        database, _, suffix = path.rpartition("-")
        if suffix not in JOURNALS or not os.path.isfile(database):
            continue
        with open(path, "rb") as journal:  # SQLite locks neither, so closing it frees no lock
            is_live = journal.read(3) == JOURNALS[suffix]
        if is_live and (suffix == "journal" or not _checkpoint(database)) and not _is_ignored(database):
            raise OSError(errno.EBUSY, "close this database before submitting, since it is in use", database)


def _is_ignored(path: str) -> bool:
    import subprocess
    try:
        return subprocess.run(["git", "check-ignore", "-q", path], cwd=WORKSPACE, capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


def _checkpoint(database: str) -> bool:
    """Copy a write-ahead log into its database, and say whether all of it is there."""
    import sqlite3

    def through(connection: sqlite3.Connection) -> bool:
        try:
            cursor = sqlite3.Cursor(connection)  # which has no row factory
            if cursor.execute("pragma database_list").fetchone()[2] != database:
                return False
            _, logged, copied = cursor.execute("pragma wal_checkpoint(truncate)").fetchone()
        except sqlite3.Error:  # it is locked, closed or another thread's
            return False
        return bool(0 <= logged == copied)

    with contextlib.closing(sqlite3.connect(database, timeout=0)) as fresh:  # the program's own may have it locked
        return through(fresh) or any(through(own) for own in gc.get_objects() if type(own) is sqlite3.Connection)
