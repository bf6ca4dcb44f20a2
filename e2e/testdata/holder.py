"""The agent of TestHeldFilesThroughMoves. It holds a file while its branch moves, and then uses it.

It prints a line that begins with FAULT for whatever it can see to be wrong, and says in the file `out` what it did.
"""
import ctypes
import errno
import fcntl
import json
import mmap
import os
import re
import select
import socket
import struct
import subprocess
import sys
from collections.abc import Callable

FREE, MINE = b"-------\n", b"mine   \n"
story = json.loads(sys.argv[1])
way, twist, path = story["Way"], story["Twist"], story["Path"]
folder = story["Folder"]
did = {"UsedOld": False, "Wrote": False, "Refused": False, "SplitLock": False}
FLAGS = {
    "write": os.O_WRONLY, "update": os.O_RDWR, "map-shared": os.O_RDWR, "record-lock": os.O_RDWR,
    "append": os.O_WRONLY | os.O_APPEND, "append-read": os.O_RDWR | os.O_APPEND,
}


def fault(what: str) -> None:
    print("FAULT:", what, file=sys.stderr, flush=True)


def content(name: str) -> bytes | None:
    try:
        with open(name, "rb") as file:
            return file.read()
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
        return None


def append(text: bytes) -> None:
    with open(path, "ab") as file:
        file.write(text)


def call(verb: bytes) -> None:
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(os.environ["BRANCHYARD_SOCKET"])
        link.sendall(b"%d\n%s" % (len(verb), verb))
        reply = link.makefile("rb")
        report = reply.read(sum(map(int, reply.readline().split()))).decode(errors="replace")
        print(*re.findall("# a program .*", report), sep="\n", file=sys.stderr)


def move() -> None:
    """Waits for the rival, moves the branch, and looks at each stale path again."""
    subprocess.run(["sh", "-c", story["Gate"]], stderr=subprocess.DEVNULL)
    if story["Move"] in ("refresh", "submit"):
        subprocess.run(["branchyard", story["Move"]], stdout=sys.stderr)
    elif story["Move"] != "commit":
        call({"repair": b"submit", "restart": b"submit_or_restart"}[story["Move"]])
    for name in folder + "/round", path, path + ".other", os.path.dirname(path):
        content(name)
    if way == "directory" and os.path.isdir(os.path.dirname(path)):
        os.listdir(os.path.dirname(path))


def check_bytes(seen: bytes, before: bytes) -> None:
    now = content(path)
    follows = way == "append-read" or way in ("read", "flock") and seen.startswith(before)
    grew = story["Log"] and seen == now and follows
    if seen != before and not grew:
        fault(f"{len(before)} bytes became {len(seen)} others behind a descriptor")
    did["UsedOld"] = seen != now


def write(attempt: Callable[[], object]) -> None:
    did["Wrote"] = True
    try:
        attempt()
    except OSError as error:
        did["Refused"] = True
        if error.errno != errno.ESTALE:
            fault(f"a write failed with {error}")


def lock(fd: int) -> None:
    if way == "flock":
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    else:  # the descriptor's own, since a process would lose its lock by closing any other
        fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))


def check_lock() -> None:
    if content(path) is None:
        return
    if (child := os.fork()) == 0:
        try:
            lock(os.open(path, os.O_RDWR))
            os._exit(1)
        finally:
            os._exit(0)
    did["SplitLock"] = os.waitpid(child, 0)[1] != 0


def hold_mapping(fd: int, before: bytes) -> Callable[[int], object]:
    """Python's own mapping would keep a descriptor."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    flags = mmap.MAP_SHARED if way == "map-shared" else mmap.MAP_PRIVATE
    at = libc.mmap(None, ctypes.c_size_t(len(before)), mmap.PROT_READ | mmap.PROT_WRITE, flags, fd, ctypes.c_long(0))
    os.close(fd)
    ctypes.string_at(at, 1)

    def use(_: int) -> None:
        check_bytes(ctypes.string_at(at, len(before)), before)
        if way == "map-shared":
            write(lambda: ctypes.memmove(at + before.index(FREE), MINE, len(MINE)))
    return use


def hold_program() -> Callable[[int], object]:
    cat = subprocess.Popen(["cat"], executable=path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def use(_: int) -> None:
        if cat.communicate(MINE)[0] != MINE or cat.returncode != 0:
            fault(f"a running program ended with {cat.returncode}")
    return use


def hold_watch() -> Callable[[int], object]:
    libc = ctypes.CDLL(None)
    watcher, modified_or_deleted = libc.inotify_init(), 0x402
    libc.inotify_add_watch(watcher, path.encode(), modified_or_deleted)

    def use(_: int) -> None:
        if content(path) is not None:
            write(lambda: append(MINE))
        if not select.select([watcher], [], [], 0)[0]:
            fault("a watcher has heard nothing, and never will")
    return use


def use_descriptor(fd: int, before: bytes) -> None:
    if way == "directory":
        if os.path.isdir(os.path.dirname(path)):
            if os.listdir(fd) != os.listdir(os.path.dirname(path)):
                fault("an open directory has other names than its path")
            if content(f"/proc/self/fd/{fd}/{os.path.basename(path)}") != content(path):
                fault("an open directory leads to an old file")
        return
    if story["After"] == "chmod":
        write(lambda: os.fchmod(fd, 0o750))
        return
    if way not in ("write", "append"):
        check_bytes(os.pread(fd, 1 << 23, 0), before)
    if way in FLAGS:
        write(lambda: os.pwrite(fd, MINE, before.index(FREE)))


def hold(before: bytes) -> tuple[int, Callable[[int], object]]:
    """Returns the descriptor, or -1 if there is none, and what to do with it after the move."""
    if way == "exec":
        return -1, hold_program()
    if way == "watch":
        return -1, hold_watch()
    fd = os.open(os.path.dirname(path) if way == "directory" else path, FLAGS.get(way, os.O_RDONLY))
    if way.startswith("map"):
        return -1, hold_mapping(fd, before)
    return fd, lambda held: use_descriptor(held, before)


def finish(fd: int, use: Callable[[int], object]) -> None:
    if story["After"] != "idle":
        use(fd)
    os.makedirs(folder, exist_ok=True)
    with open(folder + "/out", "w") as out:
        json.dump(did, out)


def play(fd: int, use: Callable[[int], object]) -> None:
    ours, theirs = socket.socketpair()
    if twist == "linked":
        os.link(path, path + ".other")
    elif twist == "renamed":
        os.rename(path, path + ".other")
    elif twist == "unlinked":
        os.unlink(path)
    elif twist == "passed":  # nobody has it during the move
        socket.send_fds(ours, [b"."], [fd])
        os.close(fd)
    elif twist == "inherited":
        if (child := os.fork()) == 0:
            theirs.recv(1)
            finish(fd, use)
            os._exit(0)
        os.close(fd)
    follower = os.open(path, os.O_RDONLY) if story["Followed"] and os.path.exists(path) else -1
    followed = os.pread(follower, 1 << 23, 0) if follower >= 0 else b""
    if way.endswith("lock"):
        lock(fd)
    move()
    if way.endswith("lock"):
        check_lock()
    if follower >= 0 and story["After"] == "use" and not os.pread(follower, 1 << 23, 0).startswith(followed):
        fault("bytes changed behind a second reader")
    if follower >= 0:
        os.close(follower)  # as on a local disk, a watcher hears of a deletion once nobody has the file open
    if twist == "inherited":
        ours.send(b".")
        os.waitpid(child, 0)
    else:
        finish(socket.recv_fds(theirs, 1, 1)[1][0] if twist == "passed" else fd, use)


def main() -> None:
    subprocess.run(["branchyard", "refresh"], stdout=sys.stderr)
    if content(folder + "/round") == b"first":
        if story["OwnEdit"]:
            append(b"own    \n")
        play(*hold(content(path) or b""))
    elif FREE in (before := content(path) or b"") and way != "exec":
        finish(*hold(before))
    else:
        finish(-1, lambda _: None)
    if story["Ending"] == "refresh":
        subprocess.run(["branchyard", "refresh"], stdout=sys.stderr)


main()
