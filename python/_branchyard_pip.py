"""Lets runs share the files that pip downloads, without one deciding what another installs.

Pip's own cache is keyed by URL, so it stays the run's own. A shared file is named by its hash. It is used only for a
link that has that hash, as this run's index or requirements gave it, and only once the run's own copy has been checked.
Pip has no setting for this, so its downloader is wrapped as it is imported. See journal/what-runs-share.md.
"""
from __future__ import annotations

import os
import sys

TYPE_CHECKING = False  # importing typing would slow each start
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Iterator, Sequence
    from importlib.machinery import ModuleSpec
    from types import ModuleType
    from typing import Any

    Download = tuple[str, str]  # a path and a content type

FOLDER = os.environ["BRANCHYARD_PIP_FILES"]
STRONG_HASHES = ("sha256", "sha384", "sha512")


def open_shared(downloader: Any, link: Any) -> int | None:
    """Opens the shared folder, unless the link has no strong hash or pip was told to use no cache.

    Another run may have left a symbolic link there, which would lead this one's downloads into its workspace.
    """
    caches = hasattr(downloader._session.adapters["https://"], "cache")
    if not (FOLDER and caches and link.hash_name in STRONG_HASHES and link.hash.isalnum()):
        return None
    try:
        os.makedirs(FOLDER, exist_ok=True)
        return os.open(FOLDER, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    except OSError:
        return None


def copy_checked(source: str, target: str, link: Any, folder: int) -> bool:
    """Makes a file appear whole, if it has the link's hash. A failure, as on a full disk, only costs a download.

    A relative path is in the folder.
    """
    import contextlib
    import hashlib
    import stat

    def opener(path: str, flags: int) -> int:
        return os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o666, dir_fd=folder)

    part = target + "." + os.urandom(8).hex()
    digest = hashlib.new(link.hash_name)
    with contextlib.suppress(OSError), open(source, "rb", opener=opener) as file:
        if stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            with open(part, "xb", opener=opener) as copy:
                for block in iter(lambda: file.read(1 << 20), b""):
                    digest.update(block)
                    copy.write(block)
            if digest.hexdigest() == link.hash:
                os.replace(part, target, src_dir_fd=folder, dst_dir_fd=folder)
                return True
    with contextlib.suppress(OSError):
        os.remove(part, dir_fd=folder)
    return False


def download(downloader: Any, link: Any, location: str, fetch: Callable[[], Any]) -> Download:
    folder = open_shared(downloader, link)
    fetched: Download
    if folder is None:
        fetched = fetch()
        return fetched
    shared = link.hash_name + "-" + link.hash
    own = os.path.abspath(os.path.join(location, os.path.basename(link.filename)))
    try:
        if copy_checked(shared, own, link, folder):
            return own, ""  # pip then goes by the name and the content
        fetched = fetch()
        copy_checked(os.path.abspath(fetched[0]), shared, link, folder)
        return fetched
    finally:
        os.close(folder)


def call_of(module: ModuleType, name: str, *parameters: str) -> Any:
    """Returns a class's __call__, if it has these parameters. Any other pip is left alone, and fetches everything."""
    call = vars(getattr(module, name, object)).get("__call__")
    return call if call and call.__code__.co_varnames[1:call.__code__.co_argcount] == parameters else None


def wrap(module: ModuleType) -> None:
    fetch_one = call_of(module, "Downloader", "link", "location")
    fetch_all = call_of(module, "BatchDownloader", "links", "location")  # later pips use the first for batches too

    def one(self: Any, link: Any, location: str) -> Download:
        return download(self, link, location, lambda: fetch_one(self, link, location))

    def batch(self: Any, links: Iterable[Any], location: str) -> Iterator[tuple[Any, Download]]:
        for link in links:
            yield link, download(self, link, location, lambda: dict(fetch_all(self, [link], location))[link])

    if fetch_one:
        module.Downloader.__call__ = one
    if fetch_all:
        module.BatchDownloader.__call__ = batch


class Finder:
    """Finds nothing. When pip imports the module that uses its downloaders, it wraps those."""

    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        if name == "pip._internal.operations.prepare":
            import contextlib
            import importlib

            with contextlib.suppress(ImportError):
                wrap(importlib.import_module("pip._internal.network.download"))
        return None


sys.meta_path.insert(0, Finder)
