#!/usr/bin/env bash
# While its worker is paused, a check fills /dev/shm, takes the refusal in its stride and frees the room. Should: it fails.
# By default it deletes its file. With CASE=exit the file goes with its process, and with CASE=close when it is closed.
# With CASE=reopen it is opened again with O_TRUNC, and with CASE=short one large write is cut short and no call fails.
# CONTROL=1 leaves the worker running.
# Other cases: exit close reopen short
. "$(dirname "$0")/../lib.sh"
up
mkdir files
cat >files/fill.py <<'END'
import ctypes, os, signal, sys

def name(words: str) -> None:
    ctypes.CDLL(None).prctl(15, words.encode() + sys.argv[1].encode())

free = sys.argv[2]
file = os.open("/dev/shm/big", os.O_CREAT | os.O_WRONLY)
if free not in ("delete", "reopen"):
    os.unlink("/dev/shm/big")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
name("ready")
signal.sigtimedwait([signal.SIGUSR1], 60)  # none comes if the pause has cost the attempt
try:
    if free == "short":
        os.write(file, bytes(200 << 20))
    while free != "short":
        os.write(file, bytes(1 << 20))
except OSError:
    pass
if free != "exit":
    os.close(file)
if free == "reopen":
    os.open("/dev/shm/big", os.O_WRONLY | os.O_TRUNC)
name("full")
if free == "delete":
    os.unlink("/dev/shm/big")
os._exit(0)
END
must by import files
must by tenant set default --memory 320MiB --required-check "python3 fill.py $$ ${CASE:-delete}"
worker=$(pid_of worker-1)
by run -- sh -c 'echo 1 >f' >said 2>&1 & run=$!
await 60 pgrep -x "ready$$"
check=$(pgrep -x "ready$$")
[ -n "${CONTROL:-}" ] || kill -STOP "$worker"
kill -USR1 "$check"
has_filled_or_waits() { ! grep -qs ready "/proc/$check/comm" || grep -qs 'tracing stop' "/proc/$check/status"; }
within 30 has_filled_or_waits
kill -CONT "$worker"
! wait $run || fail "the check passed, though it was refused room"
must grep 'scratch space' said
