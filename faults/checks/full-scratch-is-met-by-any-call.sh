#!/usr/bin/env bash
# A check fills /dev/shm by one kind of call, takes the refusal in its stride and frees the room. Should: it fails.
# By default the call is writev. With CASE=read the kernel fills a mapping, and with CASE=populate it is asked to. Neither raises a signal.
# CONTROL=1 writes little, and must pass.
# Other cases: sendfile copy splice mmap read populate fallocate
. "$(dirname "$0")/../lib.sh"
up
mkdir files
cat >files/fill.py <<'END'
import mmap, os, sys

call, pieces = sys.argv[1], int(sys.argv[2])
PIECE = 1 << 20
source, file = (os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR) for _ in range(2))
os.write(source, bytes(PIECE))
if call in ("mmap", "read", "populate"):
    os.ftruncate(file, pieces * PIECE)
    pages = mmap.mmap(file, 0)
out, into = os.pipe()
if child := call == "mmap" and os.fork():
    os.waitpid(child, 0)
    sys.exit()
try:
    for at in range(0, pieces * PIECE, PIECE):
        match call:
            case "writev": os.writev(file, [bytes(PIECE // 2)] * 2)
            case "sendfile": os.sendfile(file, source, 0, PIECE)
            case "copy": os.copy_file_range(source, file, PIECE, 0)
            case "splice": [os.splice(out, file, os.write(into, bytes(PIECE // 16))) for _ in range(16)]
            case "mmap": pages[at:at + PIECE] = bytes(PIECE)
            case "read": os.preadv(source, [memoryview(pages)[at:at + PIECE]], 0)
            case "populate": pages.madvise(23, at, PIECE)  # MADV_POPULATE_WRITE
            case "fallocate": os.posix_fallocate(file, at, PIECE)
except OSError:
    pass
os.ftruncate(file, 0)
END
must by import files
must by tenant set default --memory 320MiB --required-check "python3 fill.py ${CASE:-writev} $([ -n "${CONTROL:-}" ] && echo 1 || echo 400)"
[ -z "${CONTROL:-}" ] || { land 'echo 1 >f'; exit; }
! by run -- sh -c 'echo 1 >f' >said 2>&1 || fail "the check passed, though it was refused room"
must grep 'scratch space' said
